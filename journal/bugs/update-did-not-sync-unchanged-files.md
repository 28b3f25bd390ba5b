# `update` exited with 0 without syncing the files that it had not written

Found as F3. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** A game was copied to another disk with its record, and updated. After exit 0 and a power cut, the unchanged files were empty. After the first
fix, Windows still skipped a file that a running game held, since it flushes only what is open for writing.

**Cause.** A ready record was taken to prove that the files beside it were on the disk.

**Fix.** Every run syncs every listed path, and the record, even if nothing changes. On Windows the read-only mark is lifted for the flush, and a note lists each
file that we have flushed: by its volume, its number, its length, its three times, and its last entry in the volume's journal of changes. A file that cannot be
opened for writing passes only if it is in that note, which no copy is. Otherwise the update ends with "in use" (exit 6), before it has changed the game.

**Test.** `an_install_that_was_copied_with_its_record_is_synced_before_it_is_called_ready` in `crates/update/src/install/tests/crashes.rs`. In
`crates/cli/tests/commands/updates_on_windows.rs`: `folders_and_unchanged_files_are_flushed`,
`an_unchanged_file_that_the_game_has_open_and_that_we_have_never_flushed_is_in_use` and
`a_game_that_we_have_flushed_may_run_during_an_update_but_a_copy_of_it_may_not`. Wine keeps no journal of changes, so that part has not been run.

**Cost.** One flush for each file of the game, and a second before a rewrite in place. On Windows the game must be closed for an install's first update, after a
copy, and always on FAT, and a file that the player may not write to gives code 1. There is a new note, `.patchswarm/flushed`. On a volume with no journal of changes, a write that puts all three times back is not seen.

**Independent check.** Of the first fix: a real power cut after a copy loses nothing on ext4. On FUSE [it did](many-files-were-not-synced-on-fuse.md), which is mended.
Of the second, under Wine: a held file passed once an update had flushed it, and gave 6 in a copy of the game or after a write that kept its time. No power was
cut.
