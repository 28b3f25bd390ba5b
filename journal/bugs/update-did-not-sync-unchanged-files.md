# `update` exited with 0 without syncing the files that it had not written

Found as F3. Severity S1. Partly mended.

**How it showed.** A game was copied to another disk with its record, and updated. After exit 0 and a power cut, the unchanged files were empty.

**Cause.** A ready record was taken to prove that the files beside it were on the disk.

**Fix.** Every run syncs every listed path, and the record, even if nothing changes. On Windows
the read-only mark is lifted for the flush.

**Test.** `an_install_that_was_copied_with_its_record_is_synced_before_it_is_called_ready` in `crates/update/src/install/tests/crashes.rs`, and
`folders_and_unchanged_files_are_flushed` in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** One flush for each file of the game.

**Independent check.** A real power cut after a copy loses nothing on ext4. On FUSE [it did](many-files-were-not-synced-on-fuse.md), which is mended. No mend was
tried on Windows: flushing a volume needs an administrator, refusing would stop every update beside a running game, and whether an unbuffered read forces the
bytes out cannot be shown under Wine.

**Still open.** Windows cannot flush a file that an update leaves unchanged while a running game holds it. If that file was copied there seconds ago, a power cut
can spoil it until the next `update`. The expected failure is `an_unchanged_file_is_flushed_though_the_game_has_it_open`.
