# One outage of the origins links every seeder to every other for good

Found as new. Severity S3. Open.

**Family.** Servers.

**Found by.** The independent test of the system at its limits.

**Promises.** None.

**How it showed.** The only origin was down for 25 s. Each of 100 idle seeders went from about 40 links to 100, and still had them when keys had come again for 80 s, in 3 of 3 runs. Among 200 seeders on full cores, each had 184 of its 192 places taken.

**Cause.** A peer with no origin dials everyone until it is crowded, which for a seeder is 144 links. Only players close idle links. By reading, a link that a seeder has dialled never gives way to a player.

**Fix.** None yet. Two rough trials each passed this case, and were not run against the other tests. A limit of twelve chosen links left 50 links, and stopping a whole seeder's dials at 24 left 41.
Left to try: bound a seeder's links to seeders, and shed the surplus once an origin answers.

**Test.** In the expected failure below, a seeder keeps all 100 links of an outage, and has 4 if there was none.

**Cost.** None.

**Still open.** After an outage of all origins, seeders keep the links that they made to each other, and so have fewer places for players until they restart.
The expected failure is `a_seeder_sheds_the_links_of_an_outage_once_an_origin_is_back`, in `crates/protocol/tests/rules/listed_seeders.rs`.
