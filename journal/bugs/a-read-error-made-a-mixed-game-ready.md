# A read error made a half updated game ready as the old version

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** An update was killed after it had placed two files of three. In the next run those could not be read, and the old record was put
back as ready. If the release was withdrawn, that was for good.

**Cause.** A piece that cannot be read counts as wrong, so a placed file passed for a player's edit of the old one, and [the game for
untouched](an-untouched-game-counted-as-begun.md).

**Fix.** If a file that the update was to change cannot be read, the record [stays as it is](read-errors-left-a-mixed-game-without-its-manifest.md), not ready.

**Test.** `a_half_updated_game_whose_files_cannot_be_read_is_not_called_ready` in `crates/cli/tests/commands/update_faults.rs`, which fails without
the fix.

**Cost.** If that release is withdrawn, such a game stays not ready until the file can be read, or the game is updated to another.

**Independent check.** An independent tester found that the old record also forgot the begun release's files, so that the next update left one in the game and set others aside as the player's.
The record now keeps both builds, and the test goes on to show that.
An independent tester reran the first case, and the mixed game was not called ready. But the record then forgot the begun release, so a later update
left one of its files in the game, and its kept manifest no longer served. After the next fix no such file was left, but with the URL down the mixed
game still could not be finished.
That was [mended afterwards](read-errors-left-a-mixed-game-without-its-manifest.md).
