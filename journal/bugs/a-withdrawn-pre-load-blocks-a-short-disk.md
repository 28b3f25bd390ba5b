# A withdrawn pre-load blocked a short disk

Found as new. Severity S3. Mended.

**Found by.** A review of [the fix for withdrawn downloads](a-withdrawn-download-blocks-the-rollback.md).

**How it showed.** A sealed release was pre-loaded and withdrawn. A hotfix of the live game that needed the pre-load's room ended with 8 each time.

**Cause.** A sealed pre-load was kept for its fix, however short the disk was.

**Fix.** A run that meets the withdrawal notes it. An update or a fetch that lacks room deletes the pre-load if that note, or its own channel, shows the withdrawal. A pre-load that the install does not know to be withdrawn stays, as promised.

**Test.** `a_withdrawn_preload_makes_way_only_on_a_short_disk`.

**Cost.** That player fetches the fix in full. An install has the new note `withdrawn-preload`.
