# A new seeder of an open game is slowed

Found as new. Severity S3. Open.

**Family.** Servers.

**Found by.** The independent test of a game's swarm.

**Promises.** None.

**How it showed.** A new seeder of an open game was slowed to 10 Mbit/s after 1.2 releases, though it must fetch all that its channels list. Three releases of 40 MB took 80 s, against 3 to 7, in 3 of 3 runs.

**Cause.** By reading, an open game's seeders have a player's allowance, since no ticket says what they are. The allowance used to be for each release, and is now one for the game's swarm (`crates/protocol/src/billing/`).

**Fix.** None yet. Left to try: in an open game, allow for the distinct objects of all shared releases.

**Test.** The expected failure below first shows that a closed game's seeder is not slowed.

**Cost.** None.

**Still open.** In a game with `--open`, a new seeder gets only 10 Mbit/s from the other servers once it has fetched 1.2 releases.
The expected failure is `a_new_seeder_of_an_open_game_fetches_all_its_releases_at_full_speed`, in `crates/protocol/tests/rules/game_swarm/allowances.rs`.
