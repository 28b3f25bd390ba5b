# The second patch loses a sealed release's patterns

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A day-one patch was made before the unlock. In the patch after it, a program could no longer be run, and a new file of settings was not kept.

**Cause.** A sealed release's patterns were applied but not signed, since they may name its files.

**Fix.** A pattern that matches one of the new release's files gives nothing away, and is signed. For one with `{}`, `release` asks for the option.

**Test.** `a_sealed_releases_patterns_outlast_its_day_one_patch_and_give_no_name_away`.

**Cost.** A pattern that matches only sealed files stays secret, and must be given again with those files.
