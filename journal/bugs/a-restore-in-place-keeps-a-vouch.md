# A restore in place kept an origin's vouch

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin was restored by `rsync --delete` from a backup of before a withdrawal. It said yes, and a player installed the withdrawn release.

**Cause.** The note of the vouch was unchanged, so the restore left it alone, and deleted the withdrawal.

**Fix.** Keeping a withdrawal deletes the note. A restore then makes a copy, which does not count.

**Test.** `nor_does_one_that_is_restored_in_place` in `crates/cli/tests/commands/vouching.rs`, which was seen to fail without the fix.

**Cost.** None.
