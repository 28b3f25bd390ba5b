# An early `unlock` does not end the deadline

Found as B111. Severity S3. Mended.

**Found by.** An independent attack on pre-loads.

**How it showed.** A release was unlocked two days before its deadline. Players who could have played went on fetching at the deadline's pace.

**Cause.** `unlock` signed only the key.

**Fix.** The first `unlock` also ends a deadline that is still to come, and says so. One that is set afterwards stays.

**Test.** `an_early_unlock_ends_the_deadline_but_not_one_that_is_set_afterwards`.

**Cost.** A studio that wants a pace after the launch sets it again with `amend --deadline`.
