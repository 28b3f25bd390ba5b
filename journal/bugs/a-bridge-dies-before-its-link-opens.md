# The only bridge across a cut died before its link had opened

Found as new. Severity S2. Partly mended.

**Family.** Late expulsions after an outage.

**Found by.** Developers, when the simulator was given the real handshake's two round trips.

**Promises.** 4a.

**How it showed.** `patchswarm-lab sim --random 1 --seed 5102415` broke 4a and 4c. That launch was late in 21 of 24 random streams, and in 4 of 24 with the old model of one round trip.

**Cause.** Only one peer, `relay3`, can reach both the origins and the seeders at the start, and it dies for good at 0.473 s. The seeders' links to it open at their end at 0.21 s. But the origins' first blocks
have filled its downlink, which holds 250 ms, and no last flight gets through in time. So nobody on the origins' side ever learns a seeder's address, though later arrivals there could reach one. The checker counts a path as
findable as soon as an end that can call knows the other's address, and allows no time for that.

The seeders' calls had also begun 32 ms late, since dials to the two silent origins held two of their three turns. Each leg then met a longer queue.

**Fix.** A seeder that has no link waits for no turn (`crates/net/src/link/dialling.rs`, and the same in the simulator). The bridge now has both links at 0.33 s, and tells the origins at 0.42 s. Of 24 other streams,
17 were late just before this change, and 3 are after it. [A smaller first window](../seeds-after-tripwires.md) would also win that race, at a cost to every link.

A handshake of one round trip would make the race rarer, but the callee would then hold state for an address that is not proved.

**Test.** That seed in `every_path_that_honest_peers_could_find_is_found_in_time`, in `lab/sim/tests/late_expulsions.rs`. No test times the real dials.

**Cost.** Such a seeder may send a dozen calls at once, which is 15 KB.

**Still open.** If the network is split, and the only peer that knows both sides dies within a few round trips of being called, the sides may never learn of each other. They then hear of each other's culprits late.
The expected failure is `a_path_is_found_though_its_bridge_dies_in_the_handshake`.
