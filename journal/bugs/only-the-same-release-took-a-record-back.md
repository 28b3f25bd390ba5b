# Only a run for the same release found out that an update had changed nothing

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A rewrite's first rename failed with `EBUSY`. The game was byte for byte the old one, but its own release was then refused as older, and it stayed not ready.
In another case an update was killed before its first change, a file of the game was deleted, and the release was withdrawn. The next update set aside a player's file, at a path that only the withdrawn release listed.
A second tester found that a run for a third release moved the withdrawn one's staged files into the untouched game, which then counted as half updated.

**Cause.** [The record was taken back](an-untouched-game-counted-as-begun.md) only by a run for the release that it named. And one that came back as not ready kept that release's build, for the sake of unreadable files.

**Fix.** A run for another release judges it too, by the build on record, before it refuses its own as older. Unreadable files [no longer take a record back](read-errors-left-a-mixed-game-without-its-manifest.md),
so the old record comes back with its own builds alone. If empty files or folders of the dropped release are there, the other release is admitted but the record stays:
at first it was called ready with them, which seed 911337 of the model found.

**Test.** `the_release_that_a_game_still_holds_is_not_refused_as_older` and `a_players_file_stays_at_a_path_that_only_that_release_lists` in `crates/update/src/install/tests/taken_back.rs`. They were run without the fix,
and failed. `but_it_is_once_the_newer_one_has_changed_the_game` shows that no rollback gets in that way.

**Cost.** After an interrupted commit, a run for another release may hash the game once more. What the dropped update had staged is not put in place for a later delta.
Where the record stays, a player's file at a path that only the dropped release lists is still set aside, as after any interrupted commit.

**Independent check.** None yet.
An independent tester ran 396 random stories of three releases with kills and failed renames and syncs, some begun by the earlier programs. No mixed
game was called ready, the player's file stayed, and each story ended in the right version.
