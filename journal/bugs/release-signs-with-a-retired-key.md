# `release` signs with a key that has been handed over

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of the operator's commands.

**How it showed.** After a handover, `release --keys OLD` without `--publisher-key` succeeded, and the old key had signed.

**Cause.** `release` did not read the notes of handovers that `promote` leaves beside the key.

**Fix.** It does, and exits with 4 if the key in `--keys` has been handed over for this game. A key that is named with `--publisher-key` still signs, with a warning, since a handover may have been a trial.

**Test.** `a_release_is_not_signed_by_a_key_that_has_been_handed_over`, which failed before.
