# A server kept too much of the releases that it had dropped

Found as new. Severity S3. Mended.

**Found by.** The independent test of the system's limits, as a lead.

**How it showed.** An origin held 85 MiB after releases with 100,000 objects had come and gone, and 26 MiB after a restart.

**Cause.** An object keeps its number for as long as its node runs. Each release kept a table as long as the whole catalogue, so those grew with the square of the number of releases.
Private tags, an origin's tables of pages and a seeder's cache of pages also had room for every object that had ever been listed.

**Fix.** A dropped release's tables are kept as runs. Private tags go with an object's last home, and pages are planned and cached only for the releases that are held.

**Test.** `an_origin_keeps_little_more_than_the_hash_of_each_dropped_object` in `crates/protocol/tests/rules/game_swarm/dropped_releases.rs` allows a node 200 bytes for each. It covers neither the tags nor the pages, and the real origin was not measured again.

**Cost.** A release that is held again is looked up by binary search. An object's hash and state, about 100 bytes, still stay until the catalogue has a million objects and its node starts afresh.
