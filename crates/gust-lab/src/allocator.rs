//! The allocator that the features select.

#[cfg(feature = "system-allocator")]
pub use self::split::SplitAllocator as Allocator;
/// The simulator frees most allocations on another thread than the one that made them.
#[cfg(not(feature = "system-allocator"))]
pub use mimalloc::MiMalloc as Allocator;

/// Returns the free pages inside glibc's heaps to the system. Sequences that grow leave many behind.
#[allow(unsafe_code, reason = "the standard library has no such call")]
pub(crate) fn release_free_pages() {
    #[cfg(all(feature = "system-allocator", target_env = "gnu"))]
    // SAFETY: `malloc_trim` has no preconditions, and takes the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(feature = "system-allocator")]
#[allow(unsafe_code, reason = "an allocator is an unsafe trait")]
mod split {
    use std::alloc::{GlobalAlloc, Layout, System};

    use mimalloc::MiMalloc;

    /// This covers the messages, which glibc would free under another thread's lock.
    const MAX_SMALL_BYTES: usize = 256;

    /// mimalloc for small allocations, and the system's allocator for the others, which it packs more tightly.
    pub struct SplitAllocator;

    fn is_small(byte_count: usize) -> bool {
        byte_count <= MAX_SMALL_BYTES
    }

    // SAFETY: the size of an allocation selects its allocator, and every later call is given that size.
    unsafe impl GlobalAlloc for SplitAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            match is_small(layout.size()) {
                true => unsafe { MiMalloc.alloc(layout) },
                false => unsafe { System.alloc(layout) },
            }
        }

        unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
            match is_small(layout.size()) {
                true => unsafe { MiMalloc.dealloc(pointer, layout) },
                false => unsafe { System.dealloc(pointer, layout) },
            }
        }

        unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
            if !is_small(layout.size()) && !is_small(size) {
                return unsafe { System.realloc(pointer, layout, size) };
            }
            unsafe {
                let target = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !target.is_null() {
                    target.copy_from_nonoverlapping(pointer, size.min(layout.size()));
                    self.dealloc(pointer, layout);
                }
                target
            }
        }
    }
}
