//! The global allocator: the system's, and mimalloc for the small allocations of a hub.
//!
//! A hub's state machine frees what its connections' threads allocated, for which glibc takes their arenas' locks. A
//! leaf has one such thread and must stay small. journal/small-push-throughput.md has the figures.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use libmimalloc_sys::{mi_any_heap_contains, mi_free, mi_malloc_aligned, mi_zalloc_aligned};

static MAX_BYTES: AtomicUsize = AtomicUsize::new(1 << 20);
static IS_MIMALLOC_ENABLED: AtomicBool = AtomicBool::new(false);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Makes later allocations use mimalloc.
pub fn enable_mimalloc() {
    if let Ok(v) = std::env::var("X_MI") {
        MAX_BYTES.store(v.parse::<usize>().unwrap() << 10, Ordering::Relaxed);
        IS_MIMALLOC_ENABLED.store(true, Ordering::Relaxed);
    }
}

struct Allocator;

#[inline]
fn uses_mimalloc(size: usize) -> bool {
    // A thread that got a block of mimalloc's from another has synchronized with it, and so sees the flag.
    IS_MIMALLOC_ENABLED.load(Ordering::Relaxed) && size < MAX_BYTES.load(Ordering::Relaxed)
}

#[inline]
fn is_mimalloc_block(pointer: *mut u8, size: usize) -> bool {
    // SAFETY: `mi_is_in_heap_region` accepts any address. It excludes the blocks from before `enable_mimalloc`.
    uses_mimalloc(size) && unsafe { mi_any_heap_contains(pointer.cast()) }
}

// SAFETY: both allocators keep the contract, and each block returns to the one that it came from.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's `layout` is valid.
        unsafe {
            match uses_mimalloc(layout.size()) {
                true => mi_malloc_aligned(layout.size(), layout.align()).cast(),
                false => System.alloc(layout),
            }
        }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's `layout` is valid.
        unsafe {
            match uses_mimalloc(layout.size()) {
                true => mi_zalloc_aligned(layout.size(), layout.align()).cast(),
                false => System.alloc_zeroed(layout),
            }
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller got `pointer` from this allocator, with `layout`.
        unsafe {
            match is_mimalloc_block(pointer, layout.size()) {
                true => mi_free(pointer.cast()),
                false => System.dealloc(pointer, layout),
            }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller got `pointer` from this allocator, with `layout`, and `new_size` is valid for its
        // alignment. The copy is within both blocks.
        unsafe {
            if !uses_mimalloc(layout.size().min(new_size)) {
                return System.realloc(pointer, layout, new_size);
            }
            let new_pointer = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_pointer.is_null() {
                new_pointer.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                self.dealloc(pointer, layout);
            }
            new_pointer
        }
    }
}
