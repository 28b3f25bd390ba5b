# `release` signs with a key that has been handed over

Found as new. Severity S3. Open.

**Found by.** A lead of an independent test of the operator's commands.

**How it showed.** After a handover, `release --keys OLD` without `--publisher-key` succeeded, and the old key had signed.

**Cause.** `release` does not read the notes of handovers that `promote` leaves beside the key. It could refuse by them, which has not been tried.

**Still open.** After a handover, `release --keys` of an earlier folder signs with the old key unless it is given `--publisher-key`, and says nothing. A thief of that key can then withdraw or amend the new release. The expected failure is `a_release_is_not_signed_by_a_key_that_has_been_handed_over`.
