# A fleet kept its service's line full

Found as new. Severity S2. Mended.

**Found by.** [The third run of 8,000 real seeders](../eight-thousand-seeders.md). Two of its causes had come with that day's changes to the service, and were never released.

**How it showed.** After the origins' return, their one machine lost packets until the run ended, 190 s later. Half of the fleet was lost or unlisted, and 30 of 40 late players got nothing.

**Cause.** Every effect of a lost packet added load. The shares of these causes were not measured.

- A server paced heartbeats by the seeders that it still heard. So each loss quickened the others' heartbeats, and shortened their leases to as little as 18 s.
- A seeder that reached no server tried all of them again after 2 s, in a fleet of any size.
- Each lapsed lease changed the list, and each server sent up to 16 MiB a second of its changes.
- [Each lapsed seeder was called again](sound-seeders-left-the-list-after-an-outage.md), and unlisted if that call was lost.

**Fix.** The whole fleet sets the pace, with its lost seeders, so all servers together get 500 heartbeats a second. A failure is tried again at that pace. A server sends at most 2 MiB a second of the list, and leaves the rest to the CDN.

**Test.** `the_whole_fleet_sets_the_pace_and_lost_seeders_do_not_quicken_it` in `crates/service/src/fleet.rs`. The pace of retries and the list's share have no test but `bench/fleet` on many machines.

**Cost.** Among 8,000 seeders a ban takes up to 16 s however many servers there are, and a dead seeder stays listed for 44 s. With three servers that were evenly loaded, that would have been 5 s and 23 s. While the CDN is down, a server can give only three seeders a second a list that they lack.
