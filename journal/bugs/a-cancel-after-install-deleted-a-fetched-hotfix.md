# `cancel` after `install` deleted a fetched hotfix, and exited with 9

Found as new. Severity S3. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** The game was untouched, and the guide promises 0 and no deletion once `saved` has come.

**Cause.** An install that a lingering update had begun ended like a first one.

**Fix.** It ends like the lingering, unless the game is half updated.

**Test.** `a_cancel_of_an_install_that_waits_keeps_the_hotfix_and_succeeds`.

**Cost.** None.
