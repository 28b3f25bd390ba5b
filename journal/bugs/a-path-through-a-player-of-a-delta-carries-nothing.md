# A path through a player that has only a delta carries nothing

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** A new player reached only one lingering player, who reached the origin and had updated by a delta. After 60 key intervals it had 300,000 of 20,300,000 bytes.

**Cause.** A player never fetches a generation that it does not want itself.

**Fix.** A player that has decoded nothing for eight intervals names what it lacks, in the new message `Wanted`. A lingering neighbour fetches that into the memory that it keeps for rotten generations, and serves it. That covers other parts and freed objects too, and a chain of such players, since a starved carrier asks in turn. A player that is still downloading carries nothing until it has saved.

**Test.** `a_new_player_fetches_the_game_through_one_that_has_only_the_delta` was the expected failure. The last two tests of `crates/protocol/tests/rules/selections.rs` show when a player asks, and the carrier's limit. The script says mended.

**Cost.** A new message. A neighbour can make a lingering player download up to four times what it takes from it, and 32 MiB in 32 intervals for nothing. A player that does not upload carries nothing.
