//! Confines a thread, and each thread that it starts, to one directory (journal/design/sandbox-boundary.md).
//!
//! Landlock checks the file that a path has led to, so no symlink, `..` or race gets past it. Descriptors that are open
//! already keep working.

use std::io;
use std::path::Path;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Mutex, OnceLock, PoisonError};

use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset, RulesetAttr,
    RulesetCreated, RulesetCreatedAttr, path_beneath_rules,
};

/// The first that covers truncation, in Linux 6.2.
const LANDLOCK_ABI: ABI = ABI::V3;
/// What a confined thread reads besides its directory: the ids of this boot, and how to resolve a host name.
const PUBLIC_FILES: [&str; 6] = [
    "/proc/sys/kernel/random/boot_id",
    "/etc/hosts",
    "/etc/host.conf",
    "/etc/gai.conf",
    "/etc/nsswitch.conf",
    "/etc/resolv.conf",
];

type Job = Box<dyn FnOnce() + Send>;

/// Leads to a thread from before the first confinement.
static UNCONFINED_THREAD: OnceLock<Sender<Job>> = OnceLock::new();

fn create_ruleset() -> io::Result<RulesetCreated> {
    Ruleset::default()
        .set_compatibility(CompatLevel::HardRequirement)
        .handle_access(AccessFs::from_all(LANDLOCK_ABI))
        .and_then(Ruleset::create)
        .map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))
}

/// Fails unless the kernel can confine a thread.
pub fn check_confinement_is_supported() -> io::Result<()> {
    create_ruleset().map(drop)
}

/// For the rest of its life, lets this thread open, create, rename and delete files only below `directory`, and
/// execute none. It may also read below `shared_directory`, if that exists.
pub fn confine_thread(directory: &Path, shared_directory: &Path) -> io::Result<()> {
    start_unconfined_thread()?;
    // These read `/proc` and `/sys` at their first call.
    crate::process::get_umask();
    crate::threads::get_core_count();
    let denied = AccessFs::Execute | AccessFs::MakeBlock | AccessFs::MakeChar;
    let directory = PathFd::new(directory).map_err(io::Error::other)?;
    let read_access = AccessFs::ReadFile | AccessFs::ReadDir;
    create_ruleset()?
        .add_rule(PathBeneath::new(
            directory,
            AccessFs::from_all(LANDLOCK_ABI) & !denied,
        ))
        .and_then(|rules| rules.add_rules(path_beneath_rules([shared_directory], read_access)))
        .and_then(|rules| rules.add_rules(path_beneath_rules(PUBLIC_FILES, AccessFs::ReadFile)))
        .and_then(RulesetCreated::restrict_self)
        .map(drop)
        .map_err(io::Error::other)
}

/// Whether [`confine_thread`] has been called on this thread, or on one that started it.
pub fn is_thread_confined() -> bool {
    UNCONFINED_THREAD.get().is_some()
        && std::fs::File::open("/")
            .is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
}

fn start_unconfined_thread() -> io::Result<()> {
    static START_LOCK: Mutex<()> = Mutex::new(());
    let _guard = START_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    if UNCONFINED_THREAD.get().is_none() {
        let (sender, receiver) = channel::<Job>();
        let builder = std::thread::Builder::new().name("unconfined".into());
        builder.spawn(move || {
            for job in receiver {
                // If no thread starts, the job's caller finds its channel closed.
                let _ = std::thread::Builder::new().spawn(job);
            }
        })?;
        UNCONFINED_THREAD.get_or_init(|| sender);
    }
    Ok(())
}

/// Runs `work` with the whole process's access to files. It must use no path or content of a confined directory.
pub fn run_unconfined<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let Some(jobs) = UNCONFINED_THREAD.get().filter(|_| is_thread_confined()) else {
        return work();
    };
    let (sender, receiver) = channel();
    let _ = jobs.send(Box::new(move || drop(sender.send(work()))));
    let result = receiver.recv();
    result.map_err(|_| io::Error::other("an unconfined thread did not start or has panicked"))?
}

/// Makes the files that this thread creates belong to the user and the group `id`. It keeps its capabilities.
pub fn set_file_owner(id: u32) -> io::Result<()> {
    start_unconfined_thread()?;
    let capabilities = rustix::thread::capabilities(None)?;
    // SAFETY: the calls take only integers, and affect only this thread. Each returns the previous id, so the second
    // of each kind shows whether the first has succeeded.
    let ids = unsafe {
        libc::setfsgid(id);
        libc::setfsuid(id);
        [libc::setfsgid(id), libc::setfsuid(id)]
    };
    if ids != [id as i32; 2] {
        return Err(io::Error::from_raw_os_error(libc::EPERM));
    }
    Ok(rustix::thread::set_capabilities(None, capabilities)?)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_confined_thread_and_its_children_reach_no_file_outside() {
        if let Err(error) = check_confinement_is_supported() {
            return eprintln!("skipped: {error}");
        }
        let root = tempfile::tempdir().unwrap();
        let [inside, shared, outside] = ["inside", "shared", "outside"].map(|name| {
            let directory = root.path().join(name);
            fs::create_dir(&directory).unwrap();
            fs::write(directory.join("file"), name).unwrap();
            directory
        });
        symlink(&outside, inside.join("link")).unwrap();
        let check_access = || {
            assert!(is_thread_confined());
            fs::write(inside.join("file"), "new").unwrap();
            assert_eq!(fs::read(shared.join("file")).unwrap(), b"shared");
            let results = [
                fs::read(inside.join("link/file")).map(drop),
                fs::write(inside.join("../outside/new"), ""),
                fs::write(shared.join("file"), ""),
                fs::remove_file(inside.join("link/file")),
                fs::rename(outside.join("file"), inside.join("moved")),
                std::process::Command::new("/bin/true").status().map(drop),
            ];
            for result in results {
                assert_eq!(result.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
            }
            let path = outside.join("file");
            assert_eq!(run_unconfined(|| fs::read(path)).unwrap(), b"outside");
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                confine_thread(&inside, &shared).unwrap();
                check_access();
                std::thread::scope(|scope| drop(scope.spawn(check_access)));
            });
        });
        assert!(!is_thread_confined());
    }
}
