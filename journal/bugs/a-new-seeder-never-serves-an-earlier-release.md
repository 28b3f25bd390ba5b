# A new seeder never serves an earlier release

Found as new. Severity S3. Mended.

**Found by.** An independent check of swarms under faults.

**How it showed.** A new seeder served two of three listed releases, and never started the third.

**Cause.** A release whose objects were all there reported no `matched`, so its first fetch never ended and held the next back.

**Fix.** A first fetch also ends when all the bytes are verified.

**Test.** `a_new_seeder_serves_the_earlier_releases_whose_objects_came_with_the_live_one`.

**Cost.** None.
