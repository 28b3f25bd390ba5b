# Far from the origins, a new proof was asked of neighbours that could not have it yet

Found as new. Severity S2. Mended.

**Found by.** A developer, while tracing [stress launches that expel late](some-stress-launches-expel-late.md).

**How it showed.** In seed 92000028 the three peers that joined a group to the origins left 0.85 intervals after the word of a culprit. Nobody in the group had its proof, so the suspension later lapsed.

**Cause.** A player [collects a new proof eagerly](a-partition-let-a-culprit-back-in.md), from an origin if it has one. Otherwise it drew a seeder or any neighbour by lot. Here twelve of its fifteen neighbours were
further from the origins than it was, or colluded, and it had time for four requests.

**Fix.** Such a player first asks a neighbour that is nearer to an origin. Anyone can claim to be, so if that brings nothing the next is drawn as before, and so on in turn (`justice/proofs/collecting.rs`).
Holders that leave before a proof can have crossed still [cause a lapse](the-word-outruns-the-proofs.md).

**Test.** `with_no_origin_a_new_proof_is_asked_of_a_neighbour_that_is_nearer_to_one_and_then_of_another` in `crates/protocol/tests/rules/collected_proofs.rs`. It fails without the fix.

**Cost.** No more requests are made, but more of them go to those who are nearer to an origin, who answer within the same share of their uplinks.
