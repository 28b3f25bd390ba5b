# A borrowed mark keeps a bad release's file

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A release broke a file, and a sealed one then marked it as kept. The fix was made on the release before both, and borrowed that mark. Players of the bad release kept the broken file.

**Cause.** The search for other forms of the file passed over all that the mark's owner knew, and over other spellings of the path.

**Fix.** It passes over only the owner's own build, and ignores case. `release` now refuses, and `--force` replaces players' copies. The script that showed this expects that `release` to succeed, so its set-up now adds `--force`.
An install heeds a borrowed mark only if its record keeps that file already, or does not say whose it is.

**Test.** `no_mark_is_borrowed_for_a_file_that_a_release_in_between_has_changed` and `no_mark_is_borrowed_for_a_file_that_changes_along_with_its_spelling`. `a_file_with_a_borrowed_mark_is_repaired_for_a_player_who_never_had_the_beta` was an expected failure.

**Cost.** The studio is also asked if the file changed only between two betas.
