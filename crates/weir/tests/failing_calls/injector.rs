//! Fails chosen system calls of a process, its threads and its children, through seccomp user notification.
//! That needs no privilege, sees raw system calls, and has one call counter for all threads.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::thread;

use libc::{c_int, c_long, seccomp_notif, seccomp_notif_resp, sock_filter};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

/// How the arguments of a call name its file.
#[derive(Clone, Copy)]
enum Target {
    /// The first argument is a descriptor.
    Descriptor,
    /// The argument at this index is a path.
    Path(usize),
    /// The argument at this index is a directory descriptor, and the next one a path.
    RelativePath(usize),
    None,
}

/// The ways in which a call can fail, as a set of bits.
pub mod classes {
    pub const FILE: u8 = 1;
    pub const ALLOCATES_BLOCKS: u8 = 2;
    pub const ALLOCATES_DESCRIPTOR: u8 = 4;
    pub const CLOSES: u8 = 8;
    pub const STARTS_THREAD: u8 = 16;
    pub const WATCHES: u8 = 32;
}

struct Call {
    number: c_long,
    name: &'static str,
    target: Target,
    classes: u8,
}

fn list_calls() -> Vec<Call> {
    use classes::*;
    let mut calls = Vec::new();
    macro_rules! add_calls {
        ($target:expr, $classes:expr, $($name:ident)+) => {
            $(calls.extend([Call { number: libc::$name, name: stringify!($name), target: $target, classes: $classes }]);)+
        };
    }
    let writes = FILE | ALLOCATES_BLOCKS;
    let opens = FILE | ALLOCATES_DESCRIPTOR;
    add_calls!(Target::Descriptor, FILE, SYS_read SYS_pread64 SYS_getdents64 SYS_fstat);
    add_calls!(Target::Descriptor, FILE, SYS_fstatfs SYS_flock SYS_fchmod SYS_ftruncate);
    add_calls!(Target::Descriptor, FILE, SYS_fsync SYS_fdatasync SYS_syncfs);
    add_calls!(Target::Descriptor, writes, SYS_write SYS_pwrite64 SYS_pwritev SYS_fallocate);
    add_calls!(Target::Descriptor, CLOSES, SYS_close);
    add_calls!(Target::RelativePath(0), opens, SYS_openat SYS_openat2);
    add_calls!(Target::RelativePath(0), FILE, SYS_newfstatat SYS_statx SYS_readlinkat);
    add_calls!(Target::RelativePath(0), FILE, SYS_unlinkat SYS_utimensat);
    add_calls!(Target::RelativePath(0), writes, SYS_mkdirat SYS_renameat2 SYS_linkat);
    add_calls!(Target::RelativePath(1), writes, SYS_symlinkat);
    add_calls!(Target::None, ALLOCATES_DESCRIPTOR, SYS_socket SYS_socketpair SYS_pipe2);
    add_calls!(Target::None, ALLOCATES_DESCRIPTOR, SYS_eventfd2 SYS_epoll_create1);
    add_calls!(Target::None, STARTS_THREAD, SYS_clone SYS_clone3);
    add_calls!(Target::None, WATCHES, SYS_inotify_init1 SYS_inotify_add_watch);
    add_calls!(Target::None, WATCHES, SYS_fanotify_init SYS_fanotify_mark);
    #[cfg(target_arch = "x86_64")]
    {
        add_calls!(Target::Path(0), opens, SYS_open);
        add_calls!(Target::Path(0), FILE, SYS_stat SYS_lstat SYS_statfs SYS_readlink);
        add_calls!(Target::Path(0), FILE, SYS_unlink SYS_rmdir SYS_chmod);
        add_calls!(Target::Path(0), writes, SYS_mkdir SYS_rename SYS_link);
        add_calls!(Target::Path(1), writes, SYS_symlink);
        add_calls!(Target::RelativePath(0), writes, SYS_renameat);
    }
    calls
}

/// A kind of failure.
#[derive(Clone, Copy)]
pub struct Fault {
    pub name: &'static str,
    /// The calls that can fail have one of these [`classes`].
    pub classes: u8,
    pub errno: c_int,
    /// Whether all later calls fail too.
    pub is_persistent: bool,
}

/// A fault that is in force.
struct Rule {
    fault: Fault,
    /// Of the calls on files, only those below this directory count.
    directory: PathBuf,
    first_failing_index: usize,
    calls: Calls,
}

/// The calls that a fault could affect.
#[derive(Clone, Default)]
pub struct Calls {
    pub count: usize,
    /// The name and the path of the first that failed.
    pub first_failed: Option<String>,
}

/// Controls the calls of the processes that it starts.
#[derive(Clone, Default)]
pub struct Injector(Arc<Mutex<Option<Rule>>>);

impl Injector {
    pub fn spawn(&self, command: &mut Command) -> Child {
        let (sender, receiver) = mpsc::channel();
        let injector = self.clone();
        thread::spawn(move || injector.supervise(&receiver.recv().unwrap()));
        // A filter applies to the thread that installs it, and to the processes that this starts.
        let spawn_filtered = || {
            sender.send(install_filter()).unwrap();
            command.spawn().unwrap()
        };
        thread::scope(|scope| scope.spawn(spawn_filtered).join().unwrap())
    }

    /// Fails the call with `call_index`, counted from now.
    pub fn start_fault(&self, fault: Fault, directory: PathBuf, call_index: usize) {
        *self.0.lock() = Some(Rule {
            fault,
            directory,
            first_failing_index: call_index,
            calls: Calls::default(),
        });
    }

    pub fn end_fault(&self) -> Calls {
        self.0
            .lock()
            .take()
            .map(|rule| rule.calls)
            .unwrap_or_default()
    }

    /// Answers the calls of a filter until its last process has ended.
    fn supervise(&self, listener: &OwnedFd) {
        let calls = list_calls();
        loop {
            let mut events = [PollFd::new(listener, PollFlags::IN)];
            if poll(&mut events, None).is_err() {
                continue;
            }
            if events[0].revents().contains(PollFlags::HUP) {
                return;
            }
            // SAFETY: the struct holds only integers, and the kernel requires them to be zero.
            let mut request: seccomp_notif = unsafe { std::mem::zeroed() };
            // SAFETY: the request writes one `seccomp_notif`. It fails if the calling thread was interrupted.
            if unsafe {
                libc::ioctl(
                    listener.as_raw_fd(),
                    libc::SECCOMP_IOCTL_NOTIF_RECV,
                    &raw mut request,
                )
            } != 0
            {
                continue;
            }
            let call = calls
                .iter()
                .find(|call| call.number == c_long::from(request.data.nr))
                .unwrap();
            let mut response = seccomp_notif_resp {
                id: request.id,
                val: 0,
                error: 0,
                flags: 0,
            };
            match self.select_errno(call, &request) {
                Some(errno) => response.error = -errno,
                None => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            }
            // SAFETY: the request reads one `seccomp_notif_resp`.
            unsafe {
                libc::ioctl(
                    listener.as_raw_fd(),
                    libc::SECCOMP_IOCTL_NOTIF_SEND,
                    &raw mut response,
                )
            };
        }
    }

    fn select_errno(&self, call: &Call, request: &seccomp_notif) -> Option<c_int> {
        let mut rule = self.0.lock();
        let rule = rule.as_mut()?;
        let has_ended = rule.calls.first_failed.is_some() && !rule.fault.is_persistent;
        if has_ended || call.classes & rule.fault.classes == 0 {
            return None;
        }
        let path = match resolve_target(call.target, request) {
            Some(path) => path.strip_prefix(&rule.directory).ok()?.to_owned(),
            // The thread that starts the process is filtered too.
            None if fs::exists(format!("/proc/self/task/{}", request.pid)).unwrap() => return None,
            None => PathBuf::new(),
        };
        if call.classes == classes::CLOSES && !can_close_fail(request) {
            return None;
        }
        rule.calls.count += 1;
        if rule.calls.count <= rule.first_failing_index {
            return None;
        }
        rule.calls
            .first_failed
            .get_or_insert_with(|| format!("{} {}", call.name, path.display()));
        Some(rule.fault.errno)
    }
}

/// Only the `close` of a regular file fails. An injected failure leaks the descriptor, so it must hold no lock or lease.
fn can_close_fail(request: &seccomp_notif) -> bool {
    let get_path =
        |directory| format!("/proc/{}/{directory}/{}", request.pid, request.data.args[0]);
    fs::metadata(get_path("fd")).is_ok_and(|metadata| metadata.is_file())
        && fs::read_to_string(get_path("fdinfo")).is_ok_and(|text| !text.contains("lock:"))
}

/// Returns the file of a call, if it has one. The path is empty if the process has ended.
fn resolve_target(target: Target, request: &seccomp_notif) -> Option<PathBuf> {
    let arguments = request.data.args;
    let resolve_descriptor = |descriptor: c_int| {
        let link = match descriptor {
            libc::AT_FDCWD => format!("/proc/{}/cwd", request.pid),
            _ => format!("/proc/{}/fd/{descriptor}", request.pid),
        };
        fs::read_link(link).unwrap_or_default()
    };
    let read_string = |address: u64| {
        let mut buffer = [0; 512];
        // A null pointer reads as an empty string.
        let _ = File::open(format!("/proc/{}/mem", request.pid))
            .and_then(|memory| memory.read_at(&mut buffer, address));
        String::from_utf8_lossy(buffer.split(|&byte| byte == 0).next().unwrap()).into_owned()
    };
    match target {
        Target::Descriptor => Some(resolve_descriptor(arguments[0] as c_int)),
        Target::Path(index) => {
            Some(resolve_descriptor(libc::AT_FDCWD).join(read_string(arguments[index])))
        }
        Target::RelativePath(index) => Some(
            resolve_descriptor(arguments[index] as c_int).join(read_string(arguments[index + 1])),
        ),
        Target::None => None,
    }
}

/// Sends the listed calls of this thread to the listener that it returns.
fn install_filter() -> OwnedFd {
    let create_instruction = |code: u32, jump_count: usize, operand: u32| sock_filter {
        code: code as u16,
        jt: jump_count as u8,
        jf: 0,
        k: operand,
    };
    let calls = list_calls();
    let mut instructions = vec![create_instruction(
        libc::BPF_LD | libc::BPF_W | libc::BPF_ABS,
        0,
        0,
    )];
    for (index, call) in calls.iter().enumerate() {
        instructions.push(create_instruction(
            libc::BPF_JMP | libc::BPF_JEQ,
            calls.len() - index,
            call.number as u32,
        ));
    }
    for action in [libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_USER_NOTIF] {
        instructions.push(create_instruction(libc::BPF_RET, 0, action));
    }
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    // SAFETY: `prctl` takes integers, and `program` and its instructions outlive the `seccomp` call.
    let descriptor = unsafe {
        libc::prctl(
            libc::PR_SET_NO_NEW_PRIVS,
            1_usize,
            0_usize,
            0_usize,
            0_usize,
        );
        libc::syscall(
            libc::SYS_seccomp,
            libc::SECCOMP_SET_MODE_FILTER,
            libc::SECCOMP_FILTER_FLAG_NEW_LISTENER,
            &raw const program,
        )
    };
    assert!(
        descriptor >= 0,
        "cannot install the seccomp filter: {}",
        std::io::Error::last_os_error()
    );
    // SAFETY: the call returned a new descriptor.
    unsafe { OwnedFd::from_raw_fd(descriptor as c_int) }
}
