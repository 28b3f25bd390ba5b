# When a region's servers fail, its players mob some of the others

Found as B20, B88. Severity S2. Partly mended.

**Family.** Late expulsions under load.

**Found by.** [A run of 25,000 real players](../fifty-thousand.md#at-25000-a-regions-failure-made-four-expulsions-late) on three continents.

**Promises.** 3b, 4a.

**How it showed.** Two of four origins and 400 of 800 seeders crashed at 60 s. Four polluters who struck 12 to 18 s later were expelled after 2.4 to 3.9 key intervals.

**Cause.** [Inferred from four seeders' records and the code](../a-restarted-seeders-proofs.md). An origin named only the few seeders that had called it, among them those that had just restarted.
A restarted seeder read each proof that it was asked for from its disk, and its loop waited meanwhile.
[A simulated twin](../a-region-that-fails.md) showed three more causes. Most of the region's players called every surviving origin at once, all moved to the one next region, and a listed seeder on a thin line kept only an origin's number of players.

**Fix.** The loop no longer waits for those reads, and a source keeps what it has read. With a list of over 128 seeders, an origin names any of them, whether or not it has called.
A player whose seeders fall silent together moves at once, to a region that its ticket picks, and spares the origins for up to an interval. A seeder keeps all its places.
Since then, [a search's answered dials have a budget](../spending-on-links.md), and a seeder that loses its origins stops at 18 links. What that gains in a region's failure has not been measured.

**Test.** `the_players_of_a_region_that_fails_spread_over_the_others_and_call_no_origin`, `a_listed_seeder_on_a_thin_line_keeps_its_places_however_many_have_called`,
`a_restarted_source_goes_on_while_it_reads_a_proof_that_is_asked_for`, and `an_origin_spreads_a_crowd_over_the_list_and_not_over_the_few_seeders_that_have_called_it`.

**Cost.** An origin may name listed seeders that are down. With seeders of 20 Mbit/s, the median wait is 2% longer.

**Still open.** After half of a large launch's servers had failed at once, expulsion took up to four key intervals. The known causes are mended, and a twin of 1,000 players shows no mob.
With those rules, [50,000 real players](../fifty-thousand-on-a-slower-clock.md) still expelled one forger after 2.2 intervals, and some were later with others. A small simulated launch survives the failure, and is late only once its surviving servers are also short of processor time.
In `studio-5k`, one of 5,000 players expelled one forger after 2.1 intervals. The only witness had an uplink of 0.2 Mbit/s, in the region whose servers had failed 8 s before. Its check failed after 4.8 s, and its proof took 3.8 s for the first hop and 0.3 s for the others to an origin. With a budget for dials, a second run was alike, but later: 2.3 intervals, for 4,384 peers. Its only witness was such a player too. That had the key at 40.4 s and checked the block at 44.3, presumably for lack of its tags, and its accusation took 3.4 s for the first hop.
It made only five links in those ten seconds, so a mob of its own dials is not the cause. Its downlink was nearly idle while it waited, and it went on uploading blocks. So its requests probably waited in its own uplink, which a record does not show.
The expected failure is `polluters_are_expelled_in_time_though_the_surviving_servers_are_overloaded`.
