# An expired copy of the channel is not reported

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** The web folder was restored from before a renewal. Updates failed, and no origin named the channel.

**Cause.** An origin tested the expiry of the best copy that it held.

**Fix.** It tests, and shows, the copy that it has just read.

**Test.** `an_expired_copy_of_the_channel_is_reported_though_a_renewal_was_seen`.

**Cost.** None.
