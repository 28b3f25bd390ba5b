# A path through a player that has only a delta carries nothing

Found as new. Severity S2. Open.

**Found by.** An independent test of the core.

**How it showed.** A new player reached only one lingering player, who reached the origin and had updated by a delta. After 60 key intervals it had 300,000 of 20,300,000 bytes.

**Cause.** A player never fetches a generation that it does not want itself.

**What to try.** Have the carrier also fetch unwanted generations for a starved neighbour.

**Still open.** A player does not finish if its only way to the swarm is through players that need other parts of the release, such as only a delta. The expected failure is `a_new_player_fetches_the_game_through_one_that_has_only_the_delta`.
