# A launcher kept downloads past its cap, or never shared again

Found as new. Severity S3. Mended.

**Found by.** The independent test of the clients.

**How it showed.** Beside an unfinished pre-load, every hotfix's download stayed, even with sharing off. And a launcher that had nothing for a new release stayed `outdated`, and shared no more, after that was rolled back.

**Cause.** Trimming was skipped whenever there was nothing to serve. A sharer with nothing for the present release waited for a change on its own disk.

**Fix.** Trimming goes by its own rule alone, and such a sharer looks at the channel again.

**Test.** `an_unfinished_pre_load_keeps_no_other_download_on_the_disk` and `a_launcher_that_had_nothing_for_a_release_shares_again_after_its_rollback`.

**Cost.** Such a launcher loads its channel at pauses that double up to 15 minutes.
