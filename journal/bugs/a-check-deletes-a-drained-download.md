# A check of the live game deleted a download that had become staged files

Found as new. Severity S3. Partly mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** On a short disk, an update turned a fetched beta's objects into staged files, and ended since the game was running. A check of the live channel deleted them, and all was fetched again.

**Cause.** Only objects are reserved, and every update that succeeded deleted the stage.

**Fix.** The stage stays while another release lacks any of its reserved objects.

**Test.** `a_check_of_the_live_game_keeps_a_download_that_has_become_staged_files`.

**Cost.** The staged files keep their disk until then.

**Still open.** If a short disk has turned a fetched release into staged files, a hotfix or repair of the live game deletes them, and that release is fetched again. The expected failure is `a_hotfix_keeps_a_download_that_has_become_staged_files`.
