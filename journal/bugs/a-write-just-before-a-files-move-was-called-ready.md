# A write that kept a new file's times, just before its move, was called ready

Found as new. Severity S1. Mended.

**Found by.** An independent tester, while attacking the fix of [a staged file's change](a-staged-file-was-changed-with-its-times-kept.md).

**How it showed.** A program wrote to a staged file and put its modification time back, while the old file was being taken out. The game was called ready, in 2 of 8 such tries.

**Cause.** Only the change time shows such a write, and the move sets that anew. No look can be so late that nothing comes between it and the move.

**Fix.** The new files are hashed once more when all are in place, and their change times count again from then on. One that is wrong is set aside and made again.

**Test.** `nor_is_one_that_is_changed_so_just_before_its_move_or_just_after` in `crates/update/src/install/tests/meddling.rs`. It was run without the fix, and failed.

**Cost.** Every new or rewritten file is read once more, while the game is not ready and the update can be neither paused nor stopped. For 40 GB that is 80 s at 500 MB/s, less whatever is still
in the system's cache. `committing` reports those bytes, and a deadline leaves time for them. A write during the last syncs is like any to the installed game.

**Independent check.** None yet.
An independent tester held up each of a commit's renames and wrote to a new file meanwhile, with its times kept. The game came out right in 8 of 8.
