# Each new seeder cost a pass over the fleet

Found as new. Severity S3. Mended.

**Found by.** The independent test of the limits.

**How it showed.** At 500 new seeders a second, one of the service's threads was full near 25,000.

**Cause.** To see whether the list had room, each new seeder had the living ones and their regions counted, under the service's lock.

**Fix.** The fleet is counted once a second, and a new seeder adds to that count.

**Test.** `a_thirteenth_region_has_room_only_once_another_is_empty` in `crates/service/src/fleet.rs` checks the count. The speed has no test: enrolling 8,000 took a server 6.7 s of processor time, where it took 11.8 (one run each, side by side).

**Cost.** An empty region's place is free up to a second later.
