# The first push of the next beta to `live` was refused

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** 1.1 and 1.2 went to beta, and 1.1 was promoted. Pushing 1.2 to live exited with 5, as if that were a step back.

**Cause.** The release kept the turn of its push to beta on every channel, and the promotion was later than that.

**Fix.** A push is a new command if its release is still on the channel that it was made for, and this channel has had only older ones.

**Test.** `the_next_beta_is_pushed_to_live_once`.

**Cost.** None. In any other case the push is refused as before, and `promote` does the job.
