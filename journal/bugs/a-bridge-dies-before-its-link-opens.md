# The only bridge across a cut died before its link had opened

Found as new. Severity S2. Open.

**Found by.** Developers, when the simulator was given the real handshake's two round trips.

**How it showed.** `patchswarm-lab sim --random 1 --seed 5102415` breaks 4a and 4c. That launch is late in 21 of 24 random streams, and was in 4 of 24 with the old model of one round trip.

**Cause.** Only one peer, `relay3`, can reach both the origins and the seeders at the start, and it dies for good at 0.473 s. The seeders' links to it open at their end at 0.21 s. But the origins' first blocks
have filled its downlink, which holds 250 ms, and no last flight gets through in time. So nobody on the origins' side ever learns a seeder's address, though later arrivals there could reach one. The checker counts a path as
findable as soon as an end that can call knows the other's address, and allows no time for that.

**Fix.** None. A handshake of one round trip would make the race rarer, but the callee would then hold state for an address that is not proved.

**Test.** That seed in `every_path_that_honest_peers_could_find_is_found_in_time`, in `lab/sim/tests/late_expulsions.rs`.

**Cost.** None.

**Still open.** If the only peer that knows of both sides of a cut dies within a few round trips of being called, the sides may never learn of each other, and then hear of each other's culprits late.
