# `release` signed a file cut short if it grew meanwhile

Found as F9. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** A pak that was still being copied was released at its first length, and `verify` called the build itself wrong.

**Cause.** Lengths were taken once. Pieces that were alike, such as the zeros of a copy that sets its length first, were not all read again either.

**Fix.** The build is listed and hashed again before it is signed, and any difference is an error that names the path.

**Test.** `a_build_that_is_still_being_copied_is_not_released` in `crates/update/src/install/tests/refusals.rs`.

**Cost.** `release` reads the build once more.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
