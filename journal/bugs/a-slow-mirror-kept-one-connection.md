# A mirror that was slow on each connection was never given a second

Found as new. Severity S2. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** With 350 kB/s for each connection, 32 MiB and `--deadline 40s`, the save came after 96 s. With 500 kB/s it came after 21 s.

**Cause.** A mirror earned another fetch only by finishing one within 5 s, and lost half of them when one took longer. That took every slow
mirror for a slow link, on which more connections gain nothing.

**Fix.** A slow fetch also earns another if it took at most one and a half times as long as the last that ran alone. On a slow link two take twice as long,
and the mirror is back at one. The swarm may still overtake a fetch after 5 s.

**Test.** `a_mirror_that_is_slow_on_each_connection_gets_more_connections` and `a_slow_link_is_not_split_among_many_fetches` in `crates/mirror/src/planner/tests.rs`.

**Cost.** On a slow link two generations are under way at times, where there was one, so a kill can lose both.

**Independent check.** The first case now ends after 30 s of 40. An independent tester's 15 further runs, with 200 kB/s or more for each connection, generations of 2 and
8 MiB, and a slow origin or none, all met their deadline.
