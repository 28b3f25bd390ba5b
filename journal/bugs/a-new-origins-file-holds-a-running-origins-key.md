# A new origin's file held a running origin's key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** With `--origin A C D`, where C had been added to another release, D became origin 1. The new machine was started with `origin-2.key`, which was C's.

**Cause.** A key from another folder was sorted last.

**Fix.** New origins come last.

**Test.** `an_added_origin_keeps_its_latest_key_and_comes_before_a_new_one`.

**Cost.** None.
