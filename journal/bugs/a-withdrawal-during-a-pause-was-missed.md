# A release that was withdrawn while its update was paused was installed

Found as new. Severity S1. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check paused an update just before its commit, withdrew the release, and resumed. It was installed, with exit code
0, or with 11 if the peer was still running.

**Cause.** The update heeded a withdrawal before it waited out the pause, and asked at most once.

**Fix.** Its last look before it changes the game comes after any pause, and asks again.

**Test.** `a_release_that_is_withdrawn_during_a_pause_is_not_installed` in `crates/cli/tests/commands/update_last_look.rs`.

**Cost.** After such a pause, an update with no origin in reach waits 3 s, and up to 3 s more for mirrors.

**Independent check.** The first cases held. But a download that ended during the pause counted as news from after it, and three of seven timings still
installed the release. No download [stands in for asking](a-withdrawal-after-the-download-was-missed.md) any more.
Of the present fix: in 56 timings of a pause and a withdrawal, all 38 that paused before the game changed ended with 11 and the old version, and the other 18
finished.
