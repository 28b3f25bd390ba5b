# Attackers who keep coming back leave a slow line little room for blocks

Found as new. Severity S3. Open.

**How it showed.** Stress seeds 3005030 and 7303048 were late with expulsions before this round, and now their players miss the deadline too. Both have attackers
who return under new keys five or six times a second between them. These are the last players' waits under four other random streams, in seconds.

| seed | deadline | before this round | now, with audits turned off | now |
| --- | --- | --- | --- | --- |
| 3005030 | 185 | 152 to 162 | 177 to 207 | 165 to 224 |
| 7303048 | 194 | 113 to 175 | 143 to 194 | 149 to over 194 |

For 3005030 the middle column is the build just before audits.

**Cause.** Evidence and tag pages go ahead of blocks, so blocks get what is left. In 3005030 the origin has 222 KB/s. All else took 98 to 133 of that before, and takes
161 now: 57 for pages, 42 for proofs and 10 for reviews. A late page keeps blocks waiting, which calls for more pages. No one change explains the rise: it began
before players collected proofs, and stayed with audits and turns both turned off. In 7303048 audits add about 28 s, but cut the slowest expulsion from up to 12 intervals to 7.

**Fix.** None. Keeping failed blocks from forwarders while an origin is beside the witness was tried, and did not lower the number of audits that reached it. Putting blocks
first would keep polluters in for longer. Fetching pages from other players while an origin's line is full has not been tried.

**Test.** The expected failure below, which fails before this round too.

**Cost.** None.

**Still open.** Attackers with many tickets who return as soon as they are expelled can fill a source's line of 1 to 2 Mbit/s with evidence, so that downloads take several
times as long. Expected failure: `returning_attackers_leave_a_slow_origin_room_for_blocks` in `lab/sim/tests/late_expulsions.rs`.
