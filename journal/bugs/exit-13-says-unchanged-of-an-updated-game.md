# Exit code 13 called an updated game unchanged

Found as new. Severity S3. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** The origin went down between two parts. The message said that the game was unchanged, though its first parts had the new version.

**Cause.** Each part waits for a yes of its own, and a later part's error had the first one's words.

**Fix.** That error now says which version can be played, and that parts are missing. The table of exit codes says so too.

**Test.** No test reads the new message.

**Cost.** The code is still 13, since to run the command again is still right.
