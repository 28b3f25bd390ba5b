# Two failed reads in a row spoiled a rewrite in place

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** A rewrite was killed halfway. In the next run two reads of its position, or of its stash, failed. It overwrote bytes that it still needed, and with the release withdrawn the pak was gone for good.

**Cause.** Two errors with no pause between them [counted as a bad sector](one-error-spoiled-a-rewrite.md). A position on one counted as none, and a step that met one was left out.

**Fix.** A journal or a position that cannot be read ends the run, with nothing changed. Any other read of a rewrite is repeated for 10 s before it counts as a bad sector.

**Test.** `a_note_that_cannot_be_read_is_not_taken_for_none` and `a_rewrite_waits_out_a_passing_read_error` in `crates/cli/tests/commands/update_read_errors.rs`. Without the fix the first failed, and the
second waited for the network until it was stopped.

**Cost.** Real bad sectors hold a rewrite up for 10 s in all. A disk that fails reads for longer, and still takes writes, is believed: to stop instead would leave a pak with one bad sector out of the game for ever.

**Independent check.** None yet.
An independent tester reran the first case, and failed up to 38 reads in a row of the stash and 28 of the pak, also in a rewrite that the earlier
programs had begun. No pak was spoiled.
