# A relay noted every pair of clients that had exchanged a datagram

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** It was found by reading.

**Cause.** To say when a peer had left, iroh's relay kept a set of receivers for each sender. That grows with the square of the clients, and for the owner with every key that it has ever answered.

**Fix.** Patch 16 no longer keeps the sets.

**Test.** `a_relay_keeps_nothing_for_each_pair_of_clients` in `crates/net/tests/links/relays/hoarding.rs`.

**Cost.** A client is not told when another has left the relay. Ours made no use of that.
