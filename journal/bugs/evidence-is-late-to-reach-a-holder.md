# On slow lines, or among colluders, a bad block can take too long to reach a holder

Found as K15, H3. Severity S2. Open.

**How it showed.** Behind two tiers of players with uplinks of 0.5 Mbit/s, and with keys every 2 s, expulsion took 2.0 to 2.4 intervals on real processes. Some stress launches in the simulator are late too.

**Cause.** A witness with no holder beside it sends whole blocks to its neighbours, two in every quarter of an interval. On such a line they fill the uplink, and we infer that the sketches and the proof then wait behind them.

**Fix.** Tried, and not enough. A witness now also [audits](no-deadline-without-keys.md) a failed block through its neighbours, which takes a few hundred bytes. On a machine that was badly overloaded,
six runs of that launch then took 2.3 to 4.3 intervals, and one of the old program took 2.7. So we have shown no gain on real processes, and cannot rule out a loss. Holding the whole block back for a third
of an interval gave 2.8 and 2.9, and was undone. Still to try: send no further block until the last has been acknowledged, or the uplink's measured rate says that it has left.

**Test.** `a_failed_block_convicts_through_a_forwarder_without_being_sent` in `crates/protocol/tests/rules/audits.rs`.

**Cost.** The audits share the slow uplink with the blocks.

**Still open.** Behind very slow players, or among neighbours who nearly all collude, a polluter can stay for more than two key intervals. The expected failure is
`a_witness_among_colluders_reaches_a_holder_in_time` in `lab/sim/tests/launches.rs`.
