# A new fleet slowed the server at which it enrolled

Found as new. Severity S3. Mended.

**Found by.** The independent test of the limits, and reading.

**How it showed.** At 500 new seeders a second, one thread was full near 25,000. And a server at which 8,000 had enrolled asked for heartbeats 16 s apart for 15 minutes, though two thirds had moved on to other servers. Its seeders heard of bans three times as late.

**Cause.** Each new seeder cost a pass over the fleet under the service's lock. The heartbeats' pace went by all seeders that the server remembered.

**Fix.** The fleet is counted once a second, and a new seeder adds to that count. The pace goes by the living seeders whose last heartbeat came to this server.

**Test.** `seeders_that_have_moved_to_another_server_or_died_do_not_slow_the_heartbeats_here` and `a_thirteenth_region_has_room_only_once_another_is_empty` in `crates/service/src/fleet.rs`. Enrolling 8,000 took a server 6.7 s of processor time, where it took 11.8 (one run each, side by side).

**Cost.** An empty region's place is free up to a second later.
