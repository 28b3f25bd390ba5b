# An origin with a new key reported that a release had ended

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A real origin was restarted with the key of a new release, and gave one `ended` for the last one.

**Cause.** Until it had read its channel, its kept copy called that release live.

**Fix.** It passes over such a release at the first try, if a channel is still unread.

**Test.** `an_origin_with_a_new_key_reports_no_end_of_what_its_kept_channel_calls_live`, which was seen to fail without the fix.

**Cost.** None.
