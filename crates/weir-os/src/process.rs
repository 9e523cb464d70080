//! Attributes of this process.

use std::sync::LazyLock;

/// Returns the umask that this process had at the first call.
pub fn get_umask() -> u32 {
    static UMASK: LazyLock<u32> = LazyLock::new(|| read_umask().unwrap_or_else(exchange_umask));
    *UMASK
}

fn read_umask() -> Option<u32> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let digits = status
        .lines()
        .find_map(|line| line.strip_prefix("Umask:"))?;
    u32::from_str_radix(digits.trim(), 8).ok()
}

/// Without `/proc`, the umask is read by setting it. A file that another thread creates meanwhile is private.
fn exchange_umask() -> u32 {
    let umask = rustix::process::umask(0o077.into());
    rustix::process::umask(umask);
    umask.bits()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn the_umask_is_what_a_new_directory_lacks() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("directory");
        std::fs::create_dir(&path).unwrap();
        let mode = path.metadata().unwrap().permissions().mode();
        assert_eq!(super::get_umask(), !mode & 0o777);
    }
}
