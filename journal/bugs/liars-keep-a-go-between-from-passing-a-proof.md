# Liars keep a slow go-between too busy to pass a proof on

Found as new. Severity S2. Open.

**Family.** Late expulsions on slow lines.

**Found by.** A developer, in fresh stress launches with every attack.

**Promises.** 3b.

**How it showed.** In seed 32001456, four players that had been asked for a proof took 2.0 to 2.3 s to fetch it, where 3b allows 1.7 s. Under six random streams the launch broke 3b in three, and 4a or 4c in all.

**Cause.** The players are cut off from the origin, and the relays are wiped just after the word. One player has the proof, but it and the askers are behind symmetric NATs. The only honest peer that takes calls has 1.7 Mbit/s.
From 0.9 to 2.7 s it queues 72 kB of excerpts, 39 kB of failed blocks and 38 kB of audits for attackers who claim to be holders, and 8 kB of proofs for players. Excerpts and audits share the control lane with urgent proofs, and links take equal turns in it.

**Fix.** None. Giving few excerpts to holders who bring no proof [was tried on other launches](evidence-waits-on-slow-lines.md), and helped no more than chance. We then tried shares on the first 12 s of this launch, under 15 new streams, and kept none.

| change | broke 3b | broke 3b, 4a or 4c | slowest expulsion, mean, in `T` |
| --- | --- | --- | --- |
| none | 10 | 15 | 3.37 |
| excerpts after each accusation's first take a twelfth of the uplink | 9 | 15 | 3.24 |
| that, and a witness's further audits take a 32nd | 10 | 15 | 3.32 |
| excerpts go on the evidence lane, behind urgent proofs | 9 | 15 | 3.62 |

Liars are only part of the load. In one stream with the first change, the go-between was a newcomer, whose line carries 211 KB/s. In its first three seconds it made or took 35 calls, and each second it queued 55 KB of proofs, 57 KB of blocks,
and 39 KB of audits and answers. It is also the only holder that nine players behind NATs can reach, while nine attackers keep coming back. One proof for each pair is 219 KB, or 1.2 of the two intervals.

**Test.** The expected failure below.

**Cost.** None.

**Still open.** A proof can take over two key intervals to fetch if it must pass through one slow peer, and attackers who claim to hold the patch keep that peer busy. Giving accusations a fixed share of its line did not help.
Expected failure: `a_proof_crosses_the_only_slow_go_between_in_time` in `lab/sim/tests/late_expulsions.rs`.
