//! Only Linux is asked whether a time service keeps its clock.

pub(crate) fn allow_a_child() {}

pub(crate) fn synchronised_time() -> Option<std::time::Duration> {
    None
}
