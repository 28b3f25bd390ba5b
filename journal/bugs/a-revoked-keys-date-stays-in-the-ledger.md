# A revoked key's date stays in the ledger

Found as new. Severity S3. Mended.

**Found by.** The independent test of the store.

**How it showed.** After one push with a clock 400 days ahead, channels held for 407 days and `renew` failed. Neither `revoke` nor `repair` mended that.

**Cause.** A ledger's date never goes back, unless a key is stopped. `revoke` listed the key without going through that rule.

**Fix.** It goes through it. `repair` also resets a date that is more than a day ahead of its own clock.

**Test.** `a_revocation_and_a_repair_each_undo_a_date_that_is_far_ahead`.

**Cost.** A `repair` from a clock that is days behind makes channels expire that much sooner, until the next change.
