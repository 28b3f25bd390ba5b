//! Asking for memory before it is needed. By a host's next slice, the others have pushed it out of the cache.

/// Has the processor load a value, and does not wait for that. So many such loads run side by side.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "there is no safe way to prefetch")]
pub(crate) fn prefetch<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    const LINE_LEN: usize = 64;

    let start = std::ptr::from_ref(value).cast::<i8>();
    let skew = start.addr() % LINE_LEN;
    for offset in (0..skew + size_of::<T>()).step_by(LINE_LEN) {
        // SAFETY: a prefetch cannot fault, and every such processor has the instruction.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_sub(skew).wrapping_add(offset)) }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch<T>(_: &T) {}
