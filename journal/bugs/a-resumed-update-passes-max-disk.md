# A resumed update passed `--max-disk`

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** Stopped three times under a limit of 60 MB, an update took 157.

**Cause.** Each run had the whole limit anew.

**Fix.** The limit counts the stage and the download of earlier runs. Only if no plan can keep to that, as after a run with a higher limit, does it count from what is there.

**Test.** `a_resumed_update_keeps_to_the_limit`.

**Cost.** None.
