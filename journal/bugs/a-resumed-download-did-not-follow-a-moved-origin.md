# A resumed download did not ask an origin that it heard had moved

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** An update learnt from a mirror where the origin had moved to, did not ask there, and [installed a withdrawn
release](a-dead-address-hid-a-withdrawal.md). A resumed `get` that was whole had the same fault, unless its own dial got there in time.

**Cause.** Its question was put once, to the origins as they were at the start.

**Fix.** Until an origin has answered, each amendment that changes the origins has it put again, and the save waits for that.

**Test.** `a_resumed_download_that_is_whole_follows_an_origin_that_a_mirror_says_has_moved` in `crates/cli/tests/commands/withdrawals_asked_for.rs`. It was run
without the fix, and failed.

**Cost.** If the moved origin is down too, such a download waits about 7 s from when it hears of the move.

**Independent check.** An independent tester reran the first case, and `get` exited with 11.
