# A log turns a key away after its proof has lapsed

Found as new. Severity S3. Partly mended.

**Family.** Nuisances.

**Found by.** The independent test of known and suspected bugs.

**How it showed.** An origin held no proof any more, told the key that it was expelled, and served it only after 16 intervals.

**Cause.** An amnesty voids all logs, and the origin lists the culprits whose proofs stand in a new one. That log lapses later than those proofs.

**Fix.** A peer that sees a proof lapse lets its culprit in at once, and remembers that. [The decision](../evidence-across-releases.md#logs-that-outlast-proofs) has what else was weighed.

**Test.** `a_peer_that_sees_a_proof_lapse_lets_its_culprit_in_though_a_later_log_names_it` in `crates/protocol/tests/rules/game_swarm/expulsions.rs`.

**Promises.** None.

**Still open.** A peer that never had the proof, or was not running when it lapsed, turns the key away for 16 intervals from its first call.
The expected failure is `so_does_a_peer_that_never_had_the_proof`.
