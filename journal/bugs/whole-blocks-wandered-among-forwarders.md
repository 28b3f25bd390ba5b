# Whole failed blocks wander among slow forwarders

Found as new. Severity S2. Partly mended.

**Family.** Late expulsions on slow lines.

**Found by.** A review of the design, in stress launches such as 77000161 and 78004693.

**Promises.** 4a.

**How it showed.** Expulsions took up to 2.8 key intervals in those two, most of it between the verdict and the proof.

**Cause.** A neighbour that lacked the generation asked for the whole block, and sent it on whole. Each hop took 17 KB of an eighth of a slow uplink.

**Fix.** A forwarder first relays only the sketch, and fetches the chunks that holders name (`justice/sketch_relay.rs`). It checks each against the sketch and the signature, so that no accuser can have it blamed.
Nothing shows that a sketch is true. So it goes only to holders and towards the origins, and a forwarder relays four of each neighbour's in `8T` that convict nobody, and eight in all. A holder counts them apart from the forwarder's own. Under three salts, 78004693 fell from between 1.8 and 2.4 intervals to under 0.8.

**Test.** `crates/protocol/tests/rules/relayed_sketches.rs`.

**Cost.** Where the relay leads only to liars, or a false sketch of the same signer came first, the whole block follows `T/2` later than it did. The witness audits its block meanwhile: with a colluder beside each of four forwarders, `false_sketches_at_every_forwarder_do_not_delay_an_expulsion`.

**Still open.** False accusations from four neighbours make a forwarder ask for whole blocks again, for eight key intervals. So do more than four true ones of one neighbour's at once. Evidence that must cross a slow line can then take over two key intervals.
The expected failure is `whole_blocks_and_copies_of_proofs_leave_a_bridge_room_for_evidence`.
