# `update` exited with 0 without syncing the files that it had not written

Found as F3. Severity S1. Partly mended.

**How it showed.** A game was copied to another disk with its record, and updated. After exit 0 and a power cut, the unchanged files were empty.

**Cause.** A ready record was taken to prove that the files beside it were on the disk.

**Fix.** Every run syncs every listed path, and the record, even if nothing changes. Paths on another file system than the root's are synced singly. On Windows
the read-only mark is lifted for the flush.

**Test.** `an_install_that_was_copied_with_its_record_is_synced_before_it_is_called_ready` in `crates/update/src/install/tests/crashes.rs`, and
`folders_and_unchanged_files_are_flushed` in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** One `syncfs` on Linux. On Windows, one flush for each file of the game.

**Still open.** Windows flushes only what is open for writing, so a file that does not change cannot be flushed while another program denies that, as a running
game does. If it was copied there seconds ago, a power cut can still spoil it until the next `update`. Refusing would stop every update beside a running game.
The expected failure is `an_unchanged_file_is_flushed_though_the_game_has_it_open`.
