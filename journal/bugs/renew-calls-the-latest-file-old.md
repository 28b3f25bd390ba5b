# `renew --live-at` calls the latest file old while the web is behind it

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A promotion's upload had failed. The daily job then exited with 5, and so never uploaded again.

**Cause.** Any other live release at that URL was taken for a later one.

**Fix.** If the web has an earlier state of the same channel, the release is read where the file says.

**Test.** `the_latest_file_is_renewed_though_its_upload_has_failed`, which failed before.
