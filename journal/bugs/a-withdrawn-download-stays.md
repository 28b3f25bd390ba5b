# A withdrawn release's download stayed for a month

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** A release was fetched ahead, withdrawn and rolled back. Later updates kept its objects, though one had ended with 11 for it.

**Cause.** No withdrawal ended a reservation.

**Fix.** A run that meets the withdrawal makes it an ordinary download, which the next release uses or deletes. A sealed pre-load stays for its fix, as before.

**Test.** `a_download_goes_with_the_rollback_once_its_withdrawal_is_known`.

**Cost.** If the rollback comes before a fix, what that fix shares with the withdrawn release is fetched again.
