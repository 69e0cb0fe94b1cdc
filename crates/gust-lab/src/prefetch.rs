//! Cache hints. A host's state is cold at nearly every event, and waiting for it dominates a run.

const CACHE_LINE_LENGTH: usize = 64;

/// Starts loading all of `value` into the cache.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let length = start.addr() % CACHE_LINE_LENGTH + size_of_val(value);
    for line in 0..length.div_ceil(CACHE_LINE_LENGTH) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_LENGTH));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(
    unsafe_code,
    reason = "the standard library has no stable safe prefetch"
)]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: a prefetch is valid for any address, and every x86-64 processor has SSE.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const i8) {}
