//! An allocator that tracks the peak of the live heap bytes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};

/// Off in every other benchmark, whose threads would contend for the counters.
static IS_COUNTING: AtomicBool = AtomicBool::new(false);
/// Relative to the time at which counting began.
static LIVE_BYTES: AtomicIsize = AtomicIsize::new(0);
static PEAK_BYTES: AtomicIsize = AtomicIsize::new(0);

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn count_bytes(difference: isize) {
    if IS_COUNTING.load(Relaxed) {
        PEAK_BYTES.fetch_max(
            LIVE_BYTES.fetch_add(difference, Relaxed) + difference,
            Relaxed,
        );
    }
}

// SAFETY: each method forwards its arguments to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the contract of `alloc_zeroed`.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // Both blocks may be live during the copy.
        count_bytes(new_size as isize);
        count_bytes(-(layout.size() as isize));
        // SAFETY: the caller upholds the contract of `realloc`.
        unsafe { System.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: the caller upholds the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Starts to count from zero.
pub(super) fn reset_peak() {
    LIVE_BYTES.store(0, Relaxed);
    PEAK_BYTES.store(0, Relaxed);
    IS_COUNTING.store(true, Relaxed);
}

/// Returns the greatest growth of the live bytes since the last reset.
pub(super) fn get_peak() -> usize {
    PEAK_BYTES.load(Relaxed) as usize
}
