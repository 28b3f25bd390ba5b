# A renewal at a hung mirror blocked a promotion

Found as new. Severity S3. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** `renew` held the site's folder for 161 s, and a `promote` beside it exited with 6.

**Cause.** It read the channel from each mirror in turn, with a download's patience.

**Fix.** It asks them all at once, for 15 s at most.

**Test.** `a_renewal_does_not_wait_out_a_mirror_that_never_answers`.

**Cost.** A slower mirror is no witness.
