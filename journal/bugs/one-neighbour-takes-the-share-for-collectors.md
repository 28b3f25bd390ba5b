# One neighbour could keep a holder from giving proofs to those who collect them

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check on the rig, a neighbour asked a holder for the same two proofs twice in each interval. A player beside that holder collected none of
its ten proofs in sixty intervals, and all ten without that neighbour.

**Cause.** Every request for a proof that the holder has was charged to [the share for collectors](a-partition-let-a-culprit-back-in.md), which all neighbours had in common, and the first to ask got what was left.

**Fix.** What one neighbour waits for uses up no more than an equal part of that share. The holder keeps each collector's latest wish, and serves them in turn (`justice/proofs/collectors.rs`).

**Test.** `a_neighbour_that_keeps_asking_a_holder_for_proofs_does_not_stop_others_collecting` and `nor_does_one_that_keeps_collecting` in `crates/protocol/tests/rules/collected_proofs.rs`.

**Cost.** Collecting no longer stops while a few neighbours wait for many proofs, so it can then take its 3% of the uplink besides. A holder keeps up to 2 KB for each collector.
