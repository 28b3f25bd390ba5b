# `installed` called a verified game changed

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** `verify` found rot, and the file was restored with its time. `verify` then passed, but `installed` still said `changed`.

**Cause.** Only an update removed the note of faults.

**Fix.** A `verify` of the installed release that finds nothing removes it too.

**Test.** `a_game_is_ready_again_once_verify_finds_it_restored`.

**Cost.** None.
