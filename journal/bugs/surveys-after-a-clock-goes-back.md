# Surveys missed most of the swarm after their origin's clock was set back

Found as R3. Severity S3. Mended.

**Found by.** The independent review of the large launches.

**How it showed.** Once, on real processes, an origin whose clock had been ahead got 8 answers of 18.

**Cause.** A survey is numbered by its origin's wall clock. For three rounds, peers take one with an earlier number for a replay. We found this by
reading, and did not repeat that run.

**Fix.** An origin numbers each survey after its last. After a restart it does not know that number, and its disk may have been wiped or rolled back, so the
swarm tells it: a peer that is sent an earlier survey sends the later one back, and that goes up the routes. The origin checks its own signature,
shows no count for that round, and goes on from the later number.

**Test.** `surveys_stay_in_order_when_their_origins_clock_is_set_back`, `surveys_stay_in_order_across_a_restart_with_an_earlier_clock` and the two after it in
`crates/protocol/tests/rules/surveys.rs`.

**Cost.** After such a restart the dashboard's first count comes a round later. A `Survey` can now travel upwards; no format changed.

**Independent check.** A real origin was restarted with its clock an hour earlier, and one of two with its clock 30 s earlier. Each time the first count on its dashboard, within 5 s, had all ten players.
