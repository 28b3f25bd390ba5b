# Exit code 13 called an updated game unchanged

Found as new. Severity S3. Partly mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** The origin went down between two parts. The message said that the game was unchanged, though its first parts had the new version.

**Cause.** Each part waits for a yes of its own, and a later part's error had the first one's words.

**Fix.** That error now says which version can be played, and that parts are missing. The table of exit codes says so too. Only the words have changed, so the script that found this still reports it.

**Test.** `an_unconfirmed_later_part_does_not_call_the_game_unchanged`.

**Cost.** The code is still 13, since to run the command again is still right.

**Still open.** If nobody confirms a later part of a release, `update` exits with 13, just as when it has changed nothing, though the first parts already have the new version. Only the message and the `playable` event tell the two apart, and the C header still says that this code means an unchanged game.
The expected failure is `the_exit_code_tells_that_the_first_part_was_installed`.
