# A borrowed mark keeps a bad release's file

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A release broke a file, and a sealed one then marked it as kept. The fix was made on the release before both, and borrowed that mark. Players of the bad release kept the broken file.

**Cause.** The search for other forms of the file passed over all that the mark's owner knew, and over other spellings of the path.

**Fix.** It passes over only the owner's own build, and ignores case. `release` now refuses, and `--force` replaces players' copies. The script that showed this expects that `release` to succeed, so its set-up now adds `--force`.

**Test.** `no_mark_is_borrowed_for_a_file_that_a_release_in_between_has_changed` and `no_mark_is_borrowed_for_a_file_that_changes_along_with_its_spelling`.

**Cost.** The studio is also asked if the file changed only between two betas.

**Still open.** `update` treats a borrowed mark like any other, so it does not repair that file, even for a player who never had the beta. Deleting the file brings it back.
The expected failure is `a_file_with_a_borrowed_mark_is_repaired_for_a_player_who_never_had_the_beta`.
