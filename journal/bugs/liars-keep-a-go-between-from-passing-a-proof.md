# Liars keep a slow go-between too busy to pass a proof on

Found as new. Severity S2. Open.

**Found by.** A developer, in fresh stress launches with every attack.

**How it showed.** In seed 32001456, four players that had been asked for a proof took 2.0 to 2.3 s to fetch it, where 3b allows 1.7 s. Under six random streams the launch broke 3b in three, and 4a or 4c in all.

**Cause.** The players are cut off from the origin, and the relays are wiped just after the word. One player has the proof, but it and the askers are behind symmetric NATs. The only honest peer that takes calls has 1.7 Mbit/s.
From 0.9 to 2.7 s it queues 72 kB of excerpts, 39 kB of failed blocks and 38 kB of audits for attackers who claim to be holders, and 8 kB of proofs for players. Excerpts and audits share the control lane with urgent proofs, and links take equal turns in it.

**Fix.** None. Giving few excerpts to holders who bring no proof [was tried on other launches](evidence-waits-on-slow-lines.md), and helped no more than chance. It was not tried on this one.

**Test.** The expected failure below.

**Cost.** None.

**Still open.** If the only way to a proof is one slow peer, and attackers who claim to be holders keep that peer busy, the proof can take over two key intervals to fetch.
Left to try: a fixed share of the line for excerpts and audits. Expected failure: `a_proof_crosses_the_only_slow_go_between_in_time` in `lab/sim/tests/late_expulsions.rs`.
