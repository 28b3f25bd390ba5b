# `promote` makes a folder that the web server cannot read

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** Under umask 077, the channel's new folder was closed to other users.

**Cause.** Only what lay beneath that folder was opened up.

**Fix.** Each folder that `promote` makes is opened up too.

**Test.** `a_web_server_can_enter_the_folders_that_promote_has_made`.

**Cost.** None.
