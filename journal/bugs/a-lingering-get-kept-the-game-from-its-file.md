# A lingering `get` kept a game from locking its own file

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** After `saved`, a shared `flock` on the output failed until the linger was over. Some runtimes take one on every file that they
open.

**Cause.** The lock that keeps out a second download is an exclusive one on the file itself, and was kept to the end.

**Fix.** It becomes a shared one when the file is handed over, which still keeps out a second `get`. The message for exit 6 now says that another
program may have the lock.

**Test.** `a_game_can_lock_its_saved_file_for_reading_while_the_player_lingers`. It fails on the program from before the fix.

**Cost.** None.

**Independent check.** An independent tester took a shared lock during the linger, on a new and on a found output. A second `get`, with or without
`--repair`, still exited with 6.

**The other way round.** `get` also exited with 6 for a saved file on which a game held a `flock`, since it could not tell that from another `get` that lingers. On Linux each of our
processes now holds a read lock on one byte of the output's folder, at the file's number. If the file is locked and no such byte is, `get` checks and serves the file, and
exits with 6 only if it would have to change it. On Windows our lock is on a file of its own. The test is `a_saved_file_can_be_checked_while_a_game_has_locked_it_for_reading`.
In a folder that may not be read, a game's lock cannot be told from ours, and is taken for it.
