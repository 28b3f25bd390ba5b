# A cancel freed nothing on a full disk

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A fetch beside a pre-load was cancelled on a full disk. That ended with 8, and the download stayed.

**Cause.** The note of reservations had to be written before anything was deleted.

**Fix.** The cancelled fetch's own objects are deleted first.

**Test.** `a_cancel_frees_a_full_disk_before_it_writes_to_it`.

**Cost.** None.
