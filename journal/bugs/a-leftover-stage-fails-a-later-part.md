# Another release's stage made a later part fail `--max-disk`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**How it showed.** An install of one release was cut short. An update to another, with `--max-disk`, installed its first part and then exited with 8.

**Cause.** The weighing of all parts let the limit count from what was on the disk, staged files included. Once those had become the first part, the later stages counted them against the limit.

**Fix.** A stage that does not fit counts in the same way as the weighing.

**Test.** `parts_that_were_weighed_beside_another_releases_stage_all_fit`.

**Cost.** None.
