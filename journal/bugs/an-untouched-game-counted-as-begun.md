# An update that had failed just before its first change later installed a withdrawn release

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update met a full disk, or was killed, after it had marked the game as not ready and before its first rename. The release was withdrawn. The same
command then replaced the whole old game by it, and exited with 0. In another case it gave 11, but the untouched game stayed marked as not ready.

**Cause.** An update that has begun must finish, and the record alone said whether it had. But the record has to be written before the first change.

**Fix.** Before that record, the update notes the one that it replaces, and a hash of all that the survey found. If a later survey finds just the same, the old record is put
back, and a withdrawal counts again. A journal whose paks are all still in their places is dropped if the release is withdrawn.

**Test.** `a_withdrawal_keeps_a_release_out_wherever_a_crash_has_left_the_game_untouched` in `crates/update/src/install/tests/crashes.rs`.

**Cost.** One more synced note, as large as the record. The game stays marked until the next run. If a listed file is edited in between, the update counts as begun and finishes.

**Independent check.** An independent tester killed an update, or failed a call, at 312 points from the note on and then withdrew the release: all 88 untouched games
stayed old and ready, and the others ended whole. But the withdrawn release still replaced an untouched game if the next run was for a later release and found the
journal, or if a listed file that the release changes had been edited in between (each 3 of 3).
