# On slow lines, or among colluders, a bad block can take too long to reach a holder

Found as K15, H3. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** Independent reviews, in the stress launches and on real processes.

**Promises.** 4a.

**How it showed.** Behind two tiers of players with uplinks of 0.5 Mbit/s, and with keys every 2 s, expulsion took 2.0 to 2.4 intervals on real processes. Some stress launches in the simulator are late too.
[Two later histories](../checking-a-studio.md#the-ten-before), on full cores and with no origin in reach, took 2.2 intervals for one bad block. Whether that has the same cause is not known.

**Cause.** A witness with no holder beside it sent whole blocks to its neighbours, two in every quarter of an interval. That is more than such a line carries, and proofs and tag pages go in the same lane.

**Fix.** Failed blocks take an eighth of the uplink's measured speed, or one goes in each interval, and no signer's second goes ahead of another's first. On a fast line, a silent neighbour
holds up the next block for as little as `T/16`. A witness also [audits](no-deadline-without-keys.md) a failed block through its neighbours, which takes a few hundred bytes.

These are all the runs of that launch on real processes with this fix. Every promise held in each. Four ran at a time on four cores of a machine with 32, whose load was 100 to 200.
The old program was not run again beside them. Two earlier runs with half of the uplink for blocks, of seeds 13 and 17, took 1.30 and 1.24.

| seed | 13 | 14 | 17 | 18 | 7131 | 9201 | 9202 | 9203 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slowest expulsion, in intervals | 1.39 | 1.18 | 1.58 | 1.29 | 1.47 | 1.32 | 0.82 | 1.24 |

In the simulator, with [the later limits on suspects and proofs](returning-attackers-crowd-out-blocks.md), every promise held in these, which are all the runs. In 7131 one bad block was excused as dropped unchecked.

| seed | 13 | 14 | 17 | 18 | 7131 | 31000001 | 31000002 | 31000003 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slowest expulsion, in intervals | 1.26 | 1.36 | 1.43 | 1.34 | 1.59 | 1.34 | 1.69 | 1.35 |

`stampede-10k` was started once in the simulator, with `--engine messages`, on a machine whose load was about 150. It was stopped after three minutes, at 2 s of the launch and 4.9 GB, so there is no verdict. A second try, on a core of its own, was stopped after 21 minutes, at 17 s and 24 GB.

Among colluders it is not enough. [What else was tried](evidence-waits-on-slow-lines.md) made no difference that we could measure.

A forwarder cannot narrow an audit itself. That takes a print of each column of the wrong chunk, which only the witness can make, and nobody knows the chunk beforehand. Prints of all columns are an eighth of the block,
32 KiB at 256 KiB, where the audit is 80 bytes. At 0.5 Mbit/s each copy would take half a second, and a witness among colluders needs many. So we did not build it.

**Test.** `failed_blocks_take_little_of_a_slow_uplink` and `silent_neighbours_hold_up_a_fast_uplink_only_briefly` in `crates/protocol/tests/rules/slow_lines.rs`, and
`a_failed_block_convicts_through_a_forwarder_without_being_sent` in `audits.rs` beside it.

**Cost.** On a slow line, the whole block reaches fewer neighbours in an interval.

**Still open.** A polluter can stay for more than two key intervals if nearly all of its victim's neighbours collude, and the key interval is about half a second.
The expected failure is `a_witness_among_colluders_reaches_a_holder_in_time` in `lab/sim/tests/launches.rs`.
