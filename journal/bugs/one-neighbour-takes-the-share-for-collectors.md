# One neighbour can keep a holder from giving proofs to those who collect them

Found as new. Severity S3. Open.

**How it showed.** In an independent check on the rig, a neighbour asked a holder for the same two proofs twice in each interval. A player beside that holder collected none of
its ten proofs in sixty intervals, and all ten without that neighbour.

**Cause.** Every request for a proof that the holder has is charged to [the share for collectors](a-partition-let-a-culprit-back-in.md), and all neighbours have that share in common.

**Fix.** None yet. Proofs that are waited for are not limited by that share, so only collecting stops.

**Test.** `a_neighbour_that_keeps_asking_a_holder_for_proofs_does_not_stop_others_collecting` in `crates/protocol/tests/rules/collected_proofs.rs`.

**Cost.** None.

**Still open.** An attacker that keeps asking a player's neighbours for proofs can stop that player from collecting them in advance, so that a later partition lets a polluter in again after 16 key intervals.
The expected failure is `a_neighbour_that_keeps_asking_a_holder_for_proofs_does_not_stop_others_collecting`.
