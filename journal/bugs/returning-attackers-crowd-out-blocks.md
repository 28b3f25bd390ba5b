# Attackers who keep coming back leave a slow line little room for blocks

Found as B94. Severity S3. Partly mended.

**Family.** Slow downloads.

**Found by.** A developer, while running the known stress launches again.

**Promises.** 5a.

**How it showed.** Stress seeds 3005030 and 7303048 were late with expulsions in the earlier build, and then their players missed the deadline too. Both have attackers
who return under new keys five or six times a second between them. These are the last players' waits in seconds, under four other random streams and then for the seed itself.

| seed | deadline | in the earlier build | with audits turned off | with audits | the seed, before this fix | after it |
| --- | --- | --- | --- | --- | --- | --- |
| 3005030 | 185 | 152 to 162 | 177 to 207 | 165 to 224 | about 180 | 152 |
| 7303048 | 194 | 113 to 175 | 143 to 194 | 149 to over 194 | over 194 | over 194 |

**Cause.** Evidence goes ahead of blocks, and nothing held it to what a line carries. In 3005030 the origin sent each proof back to all its witnesses, or they fetched it once the log came,
and its answers to audits could fill its whole line. Tag pages waited behind both. Late pages brought more audits, and so did an origin that was slow to answer.

**Fix.** The driver now tells the node its uplink's speed. An origin gives a 32nd of it to proofs for witnesses, and any holder a third to answering audits. A witness hurries for only two
proofs of listed culprits in 32 intervals, and collects the rest. It keeps its blocks meanwhile, and accuses again if somebody wants a proof that does not come. Beside an origin, no forwarder is troubled for `T/4`.
In the expected failure's launch the slowest expulsion fell from 31.7 intervals to 2.2, and the last wait from 178 s to 155.

Merged with the changes to how proofs follow the word, 3005030 failed again, [for another cause](one-late-proof-was-fetched-by-everyone.md). And in 7303048 the relays' downlinks were full of evidence, so that blocks had 5% of them. So a peer
whose downlink is full now asks for no more failed blocks than its uplink can pass on, and any peer with a route sends proofs back as sparingly as an origin. These are all the runs of the two seeds, with the last player's wait in seconds.
Both are still late with expulsions, which took up to 2.4 and 4.9 intervals in the last runs. Single runs of either differ by tens of seconds, so neither has much to spare.

| | 3005030 | 7303048 |
| --- | --- | --- |
| as merged | none had finished at 185 | 166 |
| fewer errands, with trials that we dropped | 151 | over 194, and 187 with other trials |
| as it is now | 150 | 163 |

The expected failure's launch later collapsed again, with expulsions that took over ten intervals. The origin was slow to answer inquiries, so every witness audited its failed blocks too, through every neighbour, and all those audits ended at the origin: 350 a second.
Answers took a quarter of its line and copies of proofs a third, which made it slower still. Now a failed block is not audited for a time (`2T` when this was measured, [now `3T/4`](a-witness-waited-for-a-deaf-origin.md)) while an origin that holds its generation keeps speaking and has not turned the sketch down.
And all but the first copy of a listed culprit's proof take a sixth of an uplink. A player that is put off for that reason waits `T`, and is then served whatever the share, so nobody can keep a proof from it by using the share up.

| change, in the first 30 s | runs | slowest expulsion, mean, in `T` |
| --- | --- | --- |
| none | 2 | 11.3 |
| only fewer audits | 2 | 4.0 |
| only fewer copies, with no end to the putting off | 2 | 3.9 |
| both, with no end to the putting off | 4 | 1.7 |
| both, as we kept them | 4 | 1.9 |

It collapsed a third time when tripwires and the true handshake took more of that line. The origin got 500 audits a second, and its answers came too late to be narrowed down. Nothing slowed an asker
whose answers were late. Now a peer sends no new audit to an origin that has lately answered one and owes it another, nor to forwarders. These are the slowest expulsions in 20 s, in `T`. Before those two changes they were 1.8 to 2.2.

| an origin is left alone while it owes | seeds | slowest expulsion |
| --- | --- | --- |
| never | 6 | 5.4 to 8.9 |
| never, but no tripwires on so slow a line | 10 | 2.4 to 14.6 |
| one answer for `T/4` | 6 | 4.3 to 6.8 |
| two answers for `T/8` | 6 | 2.2 to 6.1 |
| **one answer for `T/8`** | 10 | 2.3 to 3.5 |
| the same, and no tripwires | 10 | 2.2 to 3.1, which is not worth a second rule |

Nobody saves in the 70 s even so. Owing blocks a third of what control sends let all twelve save, in three runs of three, but each run then broke a deadline, and two broke 3b. A version that began to owe only after 3 s without room brought the collapse back.
Promise 3 comes before finishing, so we left the scheduler alone.

Of 300 fresh stress launches from seed 34000000, the same two were late before and after these changes and those of [collecting](a-partition-let-a-culprit-back-in.md) and [audits](liars-slow-an-audit.md): 34000050 and 34000170. Of 200 with every attack, from 34001000, only 34001107 failed, before and after.
In seed 3005030 some players again miss the deadline, also before these changes.

**Test.** `crates/protocol/tests/rules/slow_lines.rs`, where `an_origin_that_seems_busy_with_an_inquiry_is_waited_for_but_not_for_an_interval` and `further_copies_of_proofs_leave_most_of_a_slow_uplink_and_are_put_off_only_once` fail without the last two changes.
And `returning_attackers_do_not_swamp_a_slow_origin_with_evidence` in `lab/sim/tests/late_expulsions.rs`, which allows `4T`. Beside it, `returning_attackers_are_expelled_in_time` demands the promised `2T`, and is expected to fail.

**Cost.** After a crowd of culprits, fewer players hold their proofs at once. If an origin then loses its disk, a witness's block has to convict again, an interval after the proof is first wanted.
Beside an origin that has just hung, forwarders are asked up to `T/2` later. On a slow line a player may wait `T`, not `T/2`, for a proof that many want. A slow forwarder with a full downlink takes over only one or two accusations in an interval, and the others must go by audit or wait.

**What is left.** In 7303048 the players' only way to the patch is two relays of 2.5 Mbit/s. Over 14 s, one of them gave 141 of its 180 blocks to attackers under new keys. A further fifth of its line
went to audits for attackers who claimed to be holders, and to answers that it handed back. Two things are untried: a smaller share of blocks for new keys while culprits keep coming, and passing an audit to fewer holders on a full line.

**Independent check.** In two real launches with uplinks of 1 to 3 Mbit/s, beside `frame`, `flood` and `nag`, all five honest peers shut out ten polluters, the nine that could be timed within 1.05 intervals, and every player finished.
Crowds that return were not tried.

**Still open.** Attackers with many tickets who return as soon as they are expelled can take most of a line of 1 to 3 Mbit/s that others depend on, so that downloads take several
times as long. Left to try: fewer blocks for new keys while culprits keep coming. Expected failure: `returning_attackers_leave_a_slow_origin_room_for_blocks` in `lab/sim/tests/late_expulsions.rs`.
