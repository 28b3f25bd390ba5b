# A kept save did not follow its folder to a new spelling

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs.

**How it showed.** A version spelled `Profile` as `profile`. The `--keep` save in it was set aside and replaced by the blank one, and so again at every later update.

**Cause.** The install knew a kept file only at its new path, and `release` carried marks on by the exact path.

**Fix.** Both compare folded paths. The commit leaves the old file in the folder that is renamed, and gives it its new name in place of the blank one.

**Test.** `a_kept_save_takes_its_new_spelling_wherever_the_update_is_killed` and `a_mark_outlasts_a_new_spelling`.

**Cost.** None.
