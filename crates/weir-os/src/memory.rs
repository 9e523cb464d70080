//! Queries of the process's memory maps.

use std::ops::Range;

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
