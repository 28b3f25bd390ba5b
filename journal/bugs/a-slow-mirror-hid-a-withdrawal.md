# A slow mirror hid a withdrawal from an update

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** The origin was down. The mirror had the withdrawal, and took 3.5 s to answer. The update installed the release.

**Cause.** The last look gave a mirror 3 s in all, where a running peer gives it 10.

**Fix.** It has 10 s too. Only the repeating of requests that fail ends after 3 s, so a player that is offline waits no longer than it did.

**Test.** `a_last_look_waits_for_a_slow_mirror` in `crates/cli/tests/commands/update_last_look.rs`. It was run without the fix, and failed. The mirror of the
tests of a pause, beside it, used to hang until the update gave up on it after 3 s. It now answers 404 after 3 s.

**Cost.** When no origin answers and a mirror hangs, an update waits 7 s longer.

**Independent check.** An independent tester reran the first case, and the update exited with 11.
