//! Queries of the process's memory maps and limit.

use std::fs;
use std::ops::Range;
use std::path::Path;

const PAGES_PER_CALL: usize = 256;

/// Returns whether no access to the mapped `addresses` would read a device, and true if the kernel does not say.
pub fn are_pages_resident(addresses: Range<usize>) -> bool {
    // SAFETY: the call has no precondition.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let step_bytes = PAGES_PER_CALL * page_bytes;
    let first_address = addresses.start - addresses.start % page_bytes;
    (first_address..addresses.end)
        .step_by(step_bytes)
        .all(|address| {
            let length = step_bytes.min(addresses.end - address);
            let mut flags = [0u8; PAGES_PER_CALL];
            // SAFETY: the kernel does not dereference `address`, and `flags` has a byte for each page of `length`.
            let result = unsafe {
                libc::mincore(
                    std::ptr::without_provenance_mut(address),
                    length,
                    flags.as_mut_ptr(),
                )
            };
            result != 0
                || flags[..length.div_ceil(page_bytes)]
                    .iter()
                    .all(|flag| flag & 1 == 1)
        })
}

/// Returns the bytes of memory that this process and its cgroup may use.
pub fn read_memory_limit() -> u64 {
    // SAFETY: the calls have no precondition.
    let [page_count, page_bytes] = [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE]
        .map(|name| unsafe { libc::sysconf(name) } as u64);
    let mut limit = page_count.saturating_mul(page_bytes);
    for line in fs::read_to_string("/proc/self/cgroup")
        .unwrap_or_default()
        .lines()
    {
        let (root, file_name, path) = match *line.splitn(3, ':').collect::<Vec<_>>() {
            [_, "", path] => ("/sys/fs/cgroup", "memory.max", path),
            [_, "memory", path] => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", path),
            _ => continue,
        };
        for group in Path::new(path.trim_start_matches('/')).ancestors() {
            let text = fs::read_to_string(Path::new(root).join(group).join(file_name));
            // A group without a limit has `max`.
            limit = limit.min(text.unwrap_or_default().trim().parse().unwrap_or(u64::MAX));
        }
    }
    limit
}
