# A player that is cut off before its line has carried a proof lets that culprit in again

Found as K8, B36. Severity S2. Partly mended.

**Family.** Forgers that go free.

**Found by.** An independent review, in the stress launches.

**Promises.** 3b, 4b.

**How it showed.** On the rig, a log names 50 culprits to a player whose line carries 20 proofs in an interval. The line does nothing else for two intervals, and is then cut. The last ten culprits call, and are let in after `16T`.

**Cause.** Three promises conflict. By 4a the player must shut out all 50 within two intervals, in which its line carries 40 proofs. So it must shut out ten on the origin's word. No later proof
can reach it, and by 3b no expulsion may then stand for over `16T` after its culprit calls. By 4b it must stand, and by 4c too if a neighbour that was not called still shuts the culprit out. No order or
pace of sending changes that. A real launch has the same figures: 12,500 proofs take 85 s on 3.75 Mbit/s, where 10 s are allowed. We keep promise 3.

In stress launch 77001249 the line had room. Players asked for a proof at once, and were cut off half an interval later. The origins had sent none, since their share for collectors was spent.

**Fix.** A source now keeps an eighth of its uplink for collectors, and not a 64th, and that launch holds. [Collecting](a-partition-let-a-culprit-back-in.md) shortens the time in which a cut does this. It could be shorter still if proofs took the whole of a busy line, but then attackers with
tickets to spare could stop every download. A culprit that is let in and injects again [is convicted again](a-culprit-let-in-again-was-convicted-late.md), and none of its blocks is ever passed on.

Sending the proof with the word would save one more round trip, at the price of a copy from each parent. We did not build that. Nothing mends the case above, where the line is too slow.

**Test.** `a_source_goes_on_giving_a_crowd_new_proofs`, which fails without that share, and the expected failure `nor_does_one_that_comes_before_the_line_could_carry_the_proofs` in `crates/protocol/tests/rules/collected_proofs.rs`.

**Cost.** While players collect, or attackers pretend to, a source's blocks lose up to an eighth of its uplink.

**Still open.** A player that has shut a polluter out on an origin's word may be cut off from everyone who has the proof, before it has fetched that. It then lets the polluter in again 16 key intervals after the polluter calls.
The expected failure is `nor_does_one_that_comes_before_the_line_could_carry_the_proofs`.
