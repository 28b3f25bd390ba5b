# `installed` called a game ready that an update had found to be gone

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The game's files had been deleted. A repair saw that, and then had no room or was stopped. `installed` went on saying that the game was ready.

**Cause.** The record changed only just before the commit.

**Fix.** A repair that finds a file of the game missing leaves the note `missing`, and `installed` then says that it is not ready, for as long as a file is absent. So does an update to another release, if all the files are gone.
The note goes when an update ends, or finds the files back. It does not make the game count as half updated, so a withdrawal is still heeded.

**Test.** `a_game_with_a_file_missing_is_not_ready_until_it_is_back` in
`crates/update/src/install/tests/known_wrong.rs`. They were run without the fix, and failed.

**Cost.** A player who has deleted a file on purpose, and whose repair cannot finish, is told that the game is not ready. A file that differs may be a mod, and one that is missing while another
release comes may be a film, so neither takes the game away from the player.

**Independent check.** An independent tester found that the first fix kept a game from the player for good once its release was withdrawn, though the files were back, or another version had been put there by hand.
`installed` now looks whether a file is still absent, and no note is left if a version that the release lists is whole.
An independent tester reran the first cases, which held. But once the release is withdrawn the note is never cleared, so a game whose file is back, or
whose older version was put back by hand, stays not ready.
What broke there has since been mended.
If a release only adds files, and one of those is gone, what is left is the whole earlier version. That is [the same open case](a-withdrawn-release-
undid-a-restored-backup.md) as one that was put back by hand.
An independent tester saw a withdrawn release's game become ready again once its file, or the older version, was back. But if a release only adds
files and one of those is gone, a repair that is stopped leaves the game called ready (3 of 3).
