# Exit code 13 called an updated game unchanged

Found as new. Severity S3. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** The origin went down between two parts. The code and the message said that the game was unchanged, though its first parts had the new version.

**Cause.** Each part waits for a yes of its own, and a later part's error was the same as the first one's.

**Fix.** That error has the new exit code 14, and says which version can be played.

**Test.** `the_exit_code_tells_that_the_first_part_was_installed` and `an_unconfirmed_later_part_does_not_call_the_game_unchanged`. The script that found this insists on code 13 in its set-up, and so no longer reaches its verdict.

**Cost.** A launcher that retries on 13 must retry on 14 too.
