# A 65th release restarted a server's node for ever

Found as new. Severity S2. Mended.

**Found by.** The independent tests of the swarm and of the limits.

**How it showed.** With 22 channels, a server started its releases about 2,000 times a minute, and `/health` called it healthy.

**Cause.** A node holds 64 releases. The 65th closed it to found another, which could not hold them either.

**Fix.** The follower chooses at most 64 of a game, named ones first, and reports the rest. It starts none in the place of one that is still ending. A full node of a server is not closed.

**Test.** `in_any_history_a_node_is_never_overfull_and_ends_with_what_players_are_given` in `crates/server/src/follow/plan.rs`.

**Cost.** Players of a release that is left out turn to the CDN.
