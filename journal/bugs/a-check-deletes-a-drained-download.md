# A check of the live game deleted a download that had become staged files

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** On a short disk, an update turned a fetched beta's objects into staged files, and ended since the game was running. A check, a hotfix or a repair of the live game deleted them, and all was fetched again.

**Cause.** Only objects were reserved, and all releases share one stage.

**Fix.** A note says whose download the stage stands in for. While that release is reserved, any other first moves the stage to `parked/RELEASE`. That release, or a fix of it, takes it back.

**Test.** `a_check_of_the_live_game_keeps_a_download_that_has_become_staged_files` and `a_hotfix_keeps_a_download_that_has_become_staged_files`.

**Cost.** The staged files keep their disk for as long as the objects would have. An install has the new note `staged-for` and the new folder `parked`.
