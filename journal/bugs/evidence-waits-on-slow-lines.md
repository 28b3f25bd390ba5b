# When a crowd of attackers turns at once, evidence queues on slow lines

Found as K15. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** An independent review, in the stress launches.

**Promises.** 4a.

**How it showed.** 35 stress launches were late with an expulsion or a proof because of a queue. Most have over 5% attackers and a key interval under a second.

**Cause.** Some of the queues were of our own making: [repeated logs](repeated-requests-for-a-log.md), [requests for every proof](one-request-fetched-every-proof.md)
and [an ignored offer](an-offered-proof-was-ignored.md). Others are the evidence itself. In seed 574, sixteen proofs of 2.7 KB for each of three seeders would be 1.04 s of the
origin's 1 Mbit/s, with `T` of 1.27 s. In 5109046, three seeders with 0.6 Mbit/s owe a backlog of proofs to 29 players when a partition ends, and are asked for more
than their lines carry in the time. In most of the rest, suspects are the load.

**Fix.** Those three are mended. So is a fourth, from seed 267: colluders took the first copies of a new proof, and the honest way up was put off for `T/2`. A neighbour with a
route of its own now gets its copy at once. Two other ideas were not built. Asking fewer neighbours while our downlink is full would let silent colluders hold a proof back from any player that
is downloading. And pages cannot be put ahead of proofs without a fourth lane.

**Test.** Those of the three bugs, and
`colluders_that_take_the_first_copies_keep_no_new_proof_from_another_way_up` in `crates/protocol/tests/rules/owed_proofs.rs`. Of the 35 launches 26 were still late afterwards; any change reshuffles them, so not all of that gain is real.

**Cost.** None.

**Independent check.** The fourth fix opened a hole. Anyone can claim a route, and one ticket that did drew 1,024 copies of one new proof in under half an interval. The claim now buys one copy of each:
`claiming_a_route_buys_one_more_copy_of_a_new_proof_and_not_a_stream_of_them`.
An independent tester tried the longer patience with an origin that is still heard, with a seeder two players away. When the witness's path to the
origin was cut one way, expulsion took 2.1 to 2.2 intervals in 3 runs of 8 (in none of 8 before the change), and when the origin's reads hung the
others took 3.4 to 5.3 in four runs (1.9 to 3.1 before).
That patience [has since been cut](a-witness-waited-for-a-deaf-origin.md).

**Run again.** Evidence that can wait [now takes only a share of a line](returning-attackers-crowd-out-blocks.md). Just before that, 25 of the 35 launches broke a promise, and now 23 do. That is within what
any change reshuffles. Counting promises 3 and 4 alone, 24 were late before [errands stopped swamping an origin](one-late-proof-was-fetched-by-everyone.md), and 22 after. The table has those last runs.

**None of them is impossible for want of bytes.** If all attackers turn at once, one proof of 2.7 KB for each must cross a line. That is at most 15% of what the slowest honest line carries in `2T`.
The draws are the usual one, every attack with a shared address (all), the later attacks (extra), and `--mirrors`.
`patchswarm-lab sim --random 1 --seed N` repeats a row, and with `--write-scenarios DIR` it writes out the lines and the attackers. For (all) add `--shared-address` and `--attacks` with the thirteen that are
usually drawn and then `nag,squat,tease,pad,stonewall,bury`. For (extra) give `--attacks` those six and then `corrupt`.

| seed | `T`, s | attackers among peers | KB that must cross | KB in `2T` | slowest expulsion, in `T` | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 574 | 1.27 | 17 of 33 | 46 | 328 | 1.55 | open: 3b |
| 798 | 0.93 | 8 of 36 | 22 | 328 | 3.40 | open: 4a |
| 908024 | 0.96 | 15 of 31 | 40 | 341 | 1.97 | holds |
| 3005030 | 0.77 | 6 of 36 | 16 | 345 | 2.41 | open: 4a |
| 5100537 | 0.58 | 17 of 36 | 46 | 379 | 2.86 | open: 4c |
| 5103109 | 0.50 | 21 of 40 | 57 | 394 | 4.65 | open: 3b, 4a, 4c |
| 5104344 | 0.70 | 15 of 28 | 40 | 369 | 2.97 | open: 4a |
| 5106139 | 0.57 | 18 of 39 | 49 | 333 | 3.10 | open: 4a, 4c |
| 5106937 | 0.70 | 10 of 40 | 27 | 329 | 1.66 | holds |
| 5107144 | 0.50 | 13 of 34 | 35 | 477 | 1.05 | holds |
| 5107156 | 1.28 | 1 of 13 | 3 | 328 | 1.33 | holds |
| 5107772 | 0.54 | 8 of 33 | 22 | 340 | 2.89 | open: 4a |
| 5108466 | 0.50 | 2 of 40 | 5 | 340 | 1.62 | holds |
| 5109046 | 2.18 | 5 of 38 | 14 | 327 | 6.77 | open: 4c |
| 5109562 | 1.40 | 14 of 28 | 38 | 338 | 2.19 | open: 4a |
| 5109790 | 0.51 | 4 of 25 | 11 | 534 | 1.53 | holds |
| 5200382 | 0.51 | 17 of 29 | 46 | 332 | 3.85 | open: 4a, 4c |
| 6004626 | 0.52 | 7 of 28 | 19 | 497 | 2.68 | open: 4c |
| 7300058 | 0.61 | 15 of 29 | 40 | 400 | 1.66 | open: 3b |
| 7301264 | 0.89 | 5 of 35 | 14 | 407 | 0.89 | holds |
| 7302159 | 0.54 | 15 of 34 | 40 | 347 | 1.99 | holds |
| 7302488 | 0.70 | 21 of 37 | 57 | 570 | 1.35 | holds |
| 7302525 | 0.63 | 9 of 39 | 24 | 337 | 2.70 | open: 4c |
| 7302945 | 0.50 | 7 of 29 | 19 | 328 | 2.61 | open: 4c |
| 7302964 | 2.08 | 17 of 37 | 46 | 1929 | 1.24 | open: 3b |
| 7303048 | 0.58 | 17 of 35 | 46 | 328 | 4.86 | open: 4c |
| 7303064 | 0.51 | 15 of 37 | 40 | 494 | 1.45 | open: 5e |
| 7400177 (all) | 1.24 | 18 of 35 | 49 | 679 | 2.02 | open: 4a |
| 7401072 (all) | 1.16 | 3 of 16 | 8 | 529 | 0.91 | holds |
| 7401986 (all) | 0.67 | 12 of 26 | 32 | 337 | 2.42 | open: 4a |
| 7402291 (all) | 0.56 | 5 of 28 | 14 | 422 | 1.35 | holds |
| 7501984 (extra) | 0.51 | 9 of 24 | 24 | 345 | 3.57 | open: 4c |
| 7502236 (extra) | 1.29 | 14 of 29 | 38 | 512 | 2.12 | open: 4a |
| 7600678 (mirrors) | 1.57 | 11 of 25 | 30 | 353 | 1.25 | holds |
| 7600783 (mirrors) | 0.51 | 10 of 35 | 27 | 456 | 3.24 | open: 3b, 4c |

In the launches that we traced, the time goes on round trips. The key takes up to one interval. Then colluders, who claim to be holders and parents, swallow the first inquiries, audits and proofs,
and each honest hop waits before it tries others. Also, a new proof is fetched by many neighbours at once from one slow uplink.

We tried these on the first seconds of 24 such launches, under one or two other random streams. None changed the number that were late by more than chance would:
asking last those holders whose answers had brought no proof; more sketches at once; a shorter wait before a proof is offered to all; offering it at once to all who are nearer to an origin;
always passing an audit to the nearest forwarder; no audits of failed blocks; hardly any whole blocks; and a later start for audits.

A second attempt had a larger sample: 25 launches that were late, cut short, under four new seeds each. Each row but the last adds to the one before. The mean is of the slowest expulsion, counted as at most 3, and chance moves it by about 0.07.

| change | late, of 100 | mean, in `T` |
| --- | --- | --- |
| none | 55 | 2.06 |
| holders that disagree and bring no quote are asked last and get few excerpts; a proof also goes to whoever helped convict; fewer errands; faster dials | 55 | 2.05 |
| forwarders ask all their neighbours in turn, and send few proofs back | 54 | 2.03 |
| an isolated witness audits its other blocks at once | 49 | 2.00 |
| only what we kept, which is on the pages that this one links to and in [the one on dials](a-path-was-found-late.md) | 60 | 2.08 |

So none of it helps here by more than chance, and we dropped the new mechanisms. Nor does what we kept help fresh launches: we took the 112 with tiers, four or more injectors and `T` of at most 1.5 s
that turn early, of 8,000 from seed 31000000 with nineteen attacks, and cut them short. Four were late before and two after, with a mean of 0.82 in both.
Some late peers had been cut off, or were newcomers whose calls a full origin did not answer. In most of the rest,
one to two intervals pass between the failed check and the first proof.

A third attempt took 15 of these launches, cut short, under two new seeds each. Chance moves the count by about three.

| change | late, of 30 | mean, in `T` |
| --- | --- | --- |
| none | 18 | 2.22 |
| seeders draw listed proofs with a quarter of an uplink and players their further copies with a sixth; logs are told less often on a slow line | 17 | 2.13 |
| no audits of failed blocks beside an origin; shares for further audits and for excerpts | 17 | 2.06 |
| only what we kept, [for a swamped origin](returning-attackers-crowd-out-blocks.md) and [for collectors](a-partition-let-a-culprit-back-in.md) | 19 | 2.22 |

Of the 35 launches in the first table, 22 broke a promise before what we kept, and 20 after. Forwarders [cannot narrow an audit themselves](evidence-is-late-to-reach-a-holder.md).

[Seeds 33003554 and 92000599](some-stress-launches-expel-late.md) are of this kind too. Their expected failure is `so_do_those_whose_attackers_return_under_dozens_of_keys`.

**Still open.** Expulsion can take over two key intervals if a large part of a small swarm attacks at once, the interval is about a second, and lines have a few Mbit/s. Three attempts at a fix made no measurable difference.
Expected failure: `evidence_against_a_crowd_crosses_a_slow_line_in_time` in `lab/sim/tests/late_expulsions.rs`.
