# When a crowd of attackers turns at once, evidence queues on slow lines

Found as K15. Severity S2. Partly mended.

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

**Run again.** With audits in place, 24 of the 35 launches were still late. Eight of them broke a deadline that they had kept. In two, 3005030 and 7303048,
players now also [miss the launch's deadline](returning-attackers-crowd-out-blocks.md).

**Still open.** If many attackers turn within one short key interval, and all the evidence must cross a line of about 1 Mbit/s, expulsion can take over two intervals.
Expected failure: `evidence_against_a_crowd_crosses_a_slow_line_in_time` in `lab/sim/tests/late_expulsions.rs`.
