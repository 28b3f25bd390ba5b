# Links of dropped releases fill an origin for good

Found as new. Severity S2. Mended.

**Found by.** An independent test of the network.

**How it showed.** With 120 seeders, an origin took no caller after about 24 promotions.

**Cause.** A swarm that left a port counted on the other ends to close its links. Both ends left together, and pings kept the links alive.

**Fix.** Leaving closes the swarm's links. The port also forgets swarms that have left, and uses their numbers again.

**Test.** `a_swarm_that_leaves_gives_its_places_back` and `a_port_outlasts_more_swarms_than_it_has_numbers`. The long run of following servers fails without the fix too, by the metric `port_links`.

**Cost.** None.
