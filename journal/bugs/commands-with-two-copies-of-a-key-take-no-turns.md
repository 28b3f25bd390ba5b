# Commands with two copies of a key take no turns

Found as new. Severity S3. Mended.

**Found by.** Our test of the studio's commands beside each other.

**How it showed.** `amend` beside `withdraw` exited with 1, since its draft of the statement had gone. Each had been given another release's copy of the publisher's key.

**Cause.** They locked the key's folder, and not the folders to which they write. So they shared a draft, and either could have put the other's in place.

**Fix.** They lock every folder that they write to, in one order. So does `promote --copy`, for the release's folder on the site.

**Test.** `a_withdrawal_and_a_rollback_hold_whatever_runs_beside_them` and `statements_that_are_made_at_once_all_hold`.

**Cost.** A command may wait up to 30 s for another.
