# The README and the tests had been narrowed around known failures

Found as K18. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** The README admitted only late expulsions. The generator of random launches skipped those with two wrong origins or a rotting
carrier, and the checker excused a polluter beside a seeder while no origin was in reach.

**Cause.** Each failure had been written out of a test or a page when it could not be mended.

**Fix.** The README lists every open bug, from these pages, and says how often launches break a promise. Both kinds of skipped launch now run, in
variants beside the unchanged draw, and that excuse is gone. The excuses that remain are in [the record's
rules](../../lab/checker/README.md#where-the-checker-asks-for-less).

**Test.** `launches_with_a_rotting_carrier_keep_every_promise` and `polluters_beside_a_seeder_are_expelled_in_time_with_no_origin` in
`lab/sim/tests/launches.rs`, `lab/sim/tests/wrong_origins.rs`, and `scripts/index-bugs --check`.

**Cost.** None.
