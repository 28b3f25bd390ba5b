# `update --linger` forgot a withdrawal that it had just been told of

Found as new. Severity S1. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, an update that had its whole download asked the origin, and exited with 11. Run again with no origin in reach, it
installed the withdrawn release.

**Cause.** Its peer was still serving and held the state folder, so [the answer](an-update-with-nothing-to-fetch-asked-nobody.md) could not be stored. That gave
only a warning.

**Fix.** The peer is ended first.

**Test.** `an_update_that_would_have_lingered_remembers_what_it_was_told` in `crates/cli/tests/commands/withdrawals.rs`. Without the fix it failed in 3 runs of
8, since the peer may hear of the withdrawal by itself. With it, all of 35 runs passed.

**Cost.** None.
