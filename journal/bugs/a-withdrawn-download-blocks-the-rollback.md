# A withdrawn release's download blocked the rollback

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** On a short disk, each update to the good release ended with 8, while the install held four times its need in objects of the withdrawn one.

**Cause.** Those objects were reserved, and no run had met the withdrawal.

**Fix.** An update that is short of disk looks whether its channel shows a reserved release as withdrawn, ends that reservation, and tries again.

**Test.** `a_withdrawn_download_makes_way_for_the_rollback_on_a_short_disk`.

**Cost.** Such an update loads the channel and a manifest for each reserved release before it gives up.
