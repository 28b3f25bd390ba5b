# `status` beside an update made it fail

Found as new. Severity S3. Partly mended.

**Family.** Updates that stop or wait.

**Found by.** An independent test of clients and launchers.

**Promises.** U5.

**How it showed.** 12 of 16 updates ended with 6 while a launcher asked for the status.

**Cause.** `status` hashes files, and the update took it for the running game.

**Fix.** `status` and `verify` hold a shared lock on the game's folder. An update that finds a file in use keeps new readers out, waits for those, and looks again. Windows cannot lock a folder, so there an update makes two empty files, which are locked instead.

**Test.** `status_is_not_taken_for_the_running_game`, on Linux and under Wine.

**Cost.** The update may wait for as long as they read, up to ten minutes.

**Still open.** On Windows, a `status` or `verify` that began before this program's first update of a game has no file to lock, and may write none. If it holds one file for over 10 s, it can end that one update with exit code 6, as if the game were running. Run the update again.
The expected failure is `nor_is_one_that_began_before_the_games_first_update`.
