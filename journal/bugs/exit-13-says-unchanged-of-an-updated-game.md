# Exit code 13 called an updated game unchanged

Found as new. Severity S3. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** The origin went down between two parts. The code and the message said that the game was unchanged, though its first parts had the new version.

**Cause.** Each part waits for a yes of its own, and a later part's error was the same as the first one's.

**Fix.** That error has the new exit code 14, and says which version can be played.

**Test.** `the_exit_code_tells_that_the_first_part_was_installed` and `an_unconfirmed_later_part_does_not_call_the_game_unchanged`. The script that found this insists on code 13 in its set-up, and so no longer reaches its verdict.

**Cost.** A launcher that retries on 13 must retry on 14 too.

**A second way.** A random history of a game's life, on a starved machine, showed it again. The channel went on while a release was being put in place, so the update went on too, and got no yes for the next release. That now ends with 14 as well, or with 11 if the installed release is withdrawn. `a_game_that_is_overtaken_during_its_commit_is_not_called_unchanged` tests it.
