# A pak that outgrew the limit on a file left the game unplayable for good

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** On FAT32 no file may pass 4 GiB; the tester used `ulimit -f`. The paks were taken out to be rewritten, and could not be made longer. Every
later run, for any release, replayed the journal and ended with 8.

**Cause.** Nothing tried the new length before there was no way back.

**Fix.** The paks get their room as soon as they are taken, before anything is overwritten. If that fails they are cut back and put back, and the old game is
ready again.

**Test.** `a_pak_that_cannot_grow_is_put_back_and_the_game_stays_ready` in `crates/update/src/install/tests/untouched.rs`. It was run without the fix, and
failed.

**Cost.** None.

**Independent check.** An independent tester reran the first case, and added the limit on a file's size to about a quarter of 483 interrupted updates.
The old game stayed or became ready, or a later run finished the update.
An independent tester found that a stash which passes the limit on a file still leaves the game without its paks. That took a limit of 8 MiB; at 64
MiB, with eight reshuffled paks, four updates of four finished.
That was [mended afterwards](a-stash-that-could-not-be-made-kept-the-paks.md).
