# `status` counted on another release's staged files, which `update` puts away unread

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A short disk had turned a beta's download into staged files. For a release with the same new pak, `status` said 0.45 MB, and the update fetched 40 MB.

**Cause.** `status` looked into the stage whoever owned it.

**Fix.** It leaves out a stage that the update would keep for another release.

**Test.** `status_counts_on_no_staged_file_that_is_kept_for_another_release`.

**Cost.** None.
