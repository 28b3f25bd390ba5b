# A crowd at an origin held up its seeders' tag pages

Found as new. Severity S2. Mended.

**Found by.** A developer, in a trace of the simulated `slow-last`, seed 2.

**How it showed.** A polluter was expelled after 2.27 key intervals. Its block had waited 4.5 s for a verdict, since no tag page of one origin's came through any seeder.

**Cause.** Links took equal turns in the evidence lane. That origin had a full line and over 200 neighbours who all wanted pages and proofs. So a seeder, with 300 players behind it, got as little as one player.
Pages that were queued for it at 24.3 s had not arrived at 28 s. Its players then took it for a colluder, and asked slow players, whose own evidence had to wait.

**Fix.** In the control and evidence lanes, links to origins and seeders have every other turn between them. The transport and the simulator share that scheduler. With it and [relayed sketches](whole-blocks-wandered-among-forwarders.md), that seed took 1.31.

**Test.** `favoured_links_and_the_others_have_half_of_the_turns_each` in `crates/pacing`, and `the_links_of_seeders_are_favoured_and_not_those_of_players`.

**Cost.** Hostile seeders can take half of a neighbour's turns in those lanes, where each had one link's part.
