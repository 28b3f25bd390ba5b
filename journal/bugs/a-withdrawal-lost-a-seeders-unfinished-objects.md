# A withdrawal lost a seeder's unfinished objects

Found as new. Severity S3. Mended.

**Found by.** The independent test of a game's swarm.

**How it showed.** A seeder was fetching version 1 when a hotfix came, and version 1 was withdrawn. It dropped about 100 blocks with no verdict, and warned of a rotten disk.

**Cause.** The shared objects moved to the hotfix's home, and their blocks stayed in the spool of version 1.

**Fix.** The releases of one node share their spools' parts by the objects' hashes. What a withdrawn or dropped release has finished is written by another that lists it.

**Test.** `a_release_goes_on_with_what_a_withdrawn_one_has_gathered_of_their_objects` in `crates/runtime/src/patch/tests/objects.rs`.

**Cost.** About 100 bytes of memory for each object. The spool's files keep their names and places, so a restart within an interval of the old release's deletion loses those blocks.
