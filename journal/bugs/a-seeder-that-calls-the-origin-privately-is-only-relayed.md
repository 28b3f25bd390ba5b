# A seeder that calls the origin on a private network is only relayed

Found as new. Severity S3. Partly mended.

**Family.** Servers.

**Found by.** An independent test of the transport.

**Promises.** N1.

**How it showed.** An origin and a seeder had public addresses, and shared a private network, to which the origin's name led at the seeder. A player got all of that seeder's blocks through the relay, at 1.7 Mbit/s.

**Cause.** The origin passes on the private address that it sees.

**Fix.** Such a seeder names its machine's public address, in the new message `PublicAddress`. The origin believes that only from a seeder that it sees at a private address, and names it only to peers on the internet.

**Test.** The two in `crates/protocol/tests/rules/private_seeders.rs`. The script says mended.

**Cost.** A new message.

**Still open.** A seeder that calls the origins by a private address is relayed if it is the one that dials a player, or if its public address is a cloud's mapping and no signed list names it. The expected failure is `a_public_seeder_that_calls_the_origin_on_a_private_network_links_directly`.
