# A new origin's key at a new address locks out the live release

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** After `--new-origin-key` for an origin on a new machine, the other servers kept to an earlier release, and refused the live one.

**Cause.** `promote` dropped an earlier release only if the replaced key had the same address, but servers compare keys alone.

**Fix.** `promote` compares keys alone too.

**Test.** `a_release_that_retires_the_first_origin_is_served_by_the_second`.

**Cost.** None.
