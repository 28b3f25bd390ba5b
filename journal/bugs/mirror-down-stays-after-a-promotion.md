# `mirror_down` stays after a promotion

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A mirror was down during a promotion, and the alert went on after it was back.

**Cause.** Only the live release's mirrors were tested, but every release's last result was reported.

**Fix.** A mirror that has failed is tested for any release.

**Test.** `a_mirror_that_was_down_during_a_promotion_is_seen_to_be_back`.

**Cost.** None.
