# A sealed pre-load was taken for a live channel that was unread

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin could not read its first channel, and reported `live_is_sealed` for its second.

**Cause.** It judged the first channel that it had read.

**Fix.** It judges the first on the command line, and passes over only one that has yet to be made.

**Test.** `a_sealed_pre_load_is_not_taken_for_a_live_channel_that_is_unread`, which was seen to fail without the fix.

**Cost.** None.
