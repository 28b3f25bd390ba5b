# A seeder that calls the origin on a private network is only relayed

Found as new. Severity S3. Open.

**Found by.** An independent test of the transport.

**How it showed.** An origin and a seeder had public addresses, and shared a private network, to which the origin's name led at the seeder. A player got all of that seeder's blocks through the relay, at 1.7 Mbit/s.

**Cause.** The origin passes on the private address that it sees.

**What to try.** Let a seeder name its public address and prove it, as a player proves its IPv6 address.

**Still open.** Players reach a seeder only through the relay if it calls the origins by a private address. Have seeders call the public one. The expected failure is `a_public_seeder_that_calls_the_origin_on_a_private_network_links_directly`.
