# A withdrawal that cannot be read is written over

Found as new. Severity S1. Mended.

**Found by.** An independent review of the design.

**How it showed.** It was reasoned from the code. `amend` or `unlock` could write that a release is current over a withdrawal that was damaged or unreadable. `promote` passed over such a file beside the key.

**Cause.** An error in reading the file was taken for no file.

**Fix.** The commands read each place as players do, and an error stops them. Only `withdraw` goes on. A place is left out only if the manifest there is another release's.

**Test.** `an_amendment_writes_over_nothing_that_may_be_a_withdrawal` and `a_withdrawal_that_is_damaged_beside_the_key_stops_a_promotion`.

**Cost.** None.
