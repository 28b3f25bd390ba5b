# A rewrite in place began without the room to finish

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** A game of 20,000 files had 1 to 5 MiB more free than the plan asked for. The pak was taken out, and the update ended with 8 at every run. So it did if something else had filled the disk during the download.

**Cause.** The plan did not count the updater's own notes, which list every file. And the disk was asked only before the download.

**Fix.** The notes and the journal are counted against the disk's free room, though not against `--max-disk`. Just before a rewrite the disk is asked again.

**Test.** `the_updaters_own_notes_need_room_too` and `a_rewrite_does_not_begin_if_its_room_was_taken_during_the_download` in `crates/update/src/install/tests/before_a_rewrite.rs`. They were run without the fix, and failed.

**Cost.** An update wants room for four lists of both versions' files: about 18 MB for 20,000 files. The room is not reserved, so a disk that is filled during the rewrite itself still stops it until some is freed.

**Independent check.** None yet.
An independent tester reran the first cases, and gave a game of 4,000 files just the room that was asked for, and up to 0.9 MiB less. Each update
ended, or was refused with the old game ready.
