# When a region's servers fail, its players mob some of the others

Found as B20, B88. Severity S2. Partly mended.

**Found by.** [A run of 25,000 real players](../fifty-thousand.md#at-25000-a-regions-failure-made-four-expulsions-late) on three continents.

**Promises.** 3b, 4a.

**How it showed.** Two of four origins and 400 of 800 seeders crashed at 60 s. Four polluters who struck 12 to 18 s later were expelled after 2.4 to 3.9 key intervals.

**Cause.** [Inferred from four seeders' records and the code](../a-restarted-seeders-proofs.md). An origin named only the few seeders that had called it, among them those that had just restarted.
A restarted seeder read each proof that it was asked for from its disk, and its loop waited meanwhile.

**Fix.** The loop no longer waits for those reads, and a source keeps what it has read. With a list of over 128 seeders, an origin names any of them, whether or not it has called.

**Test.** `a_restarted_source_goes_on_while_it_reads_a_proof_that_is_asked_for`, and `an_origin_spreads_a_crowd_over_the_list_and_not_over_the_few_seeders_that_have_called_it`.

**Cost.** An origin may name listed seeders that are down.

**Still open.** After half of a large launch's servers had failed at once, expulsion took up to four key intervals. Both likely causes are mended, but in a trial with those mends ten players of 25,000 were late in fetching a proof.
Today's rules have not run at that size. A small simulated launch survives the failure, and is late only once its surviving servers are also short of processor time.
The expected failure is `polluters_are_expelled_in_time_though_the_surviving_servers_are_overloaded`.
