# Finishing a mix set files aside without a word

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** A run that could not load its manifest finished a half updated game, and moved the player's edited file to `set-aside`. No run reported that.

**Cause.** `finish_after` dropped every report.

**Fix.** It hands on `set_aside` and `left`, and the command and the C library send them before the error.

**Test.** `a_run_with_no_manifest_tells_what_it_sets_aside_to_finish_the_game`, for the command.

**Cost.** None.
