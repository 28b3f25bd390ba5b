# A slow clock renews a channel into the past

Found as new. Severity S2. Mended.

**Found by.** A second independent test of the operator's tools, as a lead.

**How it showed.** On a machine whose clock was eight days behind, `renew` would write a channel that had expired, and exit with 0.

**Cause.** The new expiry came from the local clock alone.

**Fix.** `renew` never brings the expiry forward. It fails if the channel was last signed more than five minutes ahead of its clock.

**Test.** `a_clock_that_is_behind_does_not_bring_the_expiry_forward`.

**Cost.** An expiry that a fast clock has signed is put right only by `promote`.
