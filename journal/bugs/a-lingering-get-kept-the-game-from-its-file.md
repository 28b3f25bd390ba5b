# A lingering `get` kept a game from locking its own file

Found as new. Severity S3. Partly mended.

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

**Still open.** On Unix, `get` exits with 6 for a saved file on which a game holds a `flock`, since it cannot tell that from another `get` that
lingers. Nothing is changed. The expected failure is `a_saved_file_can_be_checked_while_a_game_has_locked_it_for_reading`.
