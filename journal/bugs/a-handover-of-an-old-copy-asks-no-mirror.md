# A handover of an old copy of a channel rolls all players back

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A later release had been promoted in a fresh checkout and uploaded, and the origin followed no channel. `renew` refused the first folder's file. A handover of it ended with 0.

**Cause.** A promotion of a channel onto itself took any origin's answer for proof.

**Fix.** It also reads the channel on the mirrors, as `renew` does, and in the other files at which it has been promoted.

**Test.** `an_old_copy_is_not_signed_again_if_a_mirror_or_another_checkout_has_a_later_one`, which failed before.

**Cost.** Such a promotion waits up to 15 s for a mirror that is silent.
