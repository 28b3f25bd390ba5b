# At the end of a very long line of players, a polluter stays until a holder is nearer

Found as new. Severity S2. Open.

**Found by.** An independent tester of the core, as a lead. A developer traced it.

**How it showed.** An origin and 24 players stood in a line, and each could reach only its two neighbours. A polluter beside the last was not expelled in 45 to 60 s, in two runs. One beside the twelfth was expelled at once.
We ran it again and waited. The block was bad, and the last two players got no key. The polluter was expelled everywhere after 12.3 to 12.8 intervals, when the players that had saved were eleven links from the witness. All 24 saved the right file.

**Cause.** Three limits on hops. Keys and stamps pass 21 players and no more, since a distance of 64 counts as a loop. An audit is passed on by at most 8 peers that lack its generation, and a failed block by 16.
So a witness with no keys needs a holder within nine links, and one with keys within about seventeen. The second of those we have only read from the code.

**Fix.** None. Nothing shows that an audit is honest, and each forwarder may pass it to three neighbours. Its hops bound what one attacker's audit can cost the swarm, as a route's distance bounds a loop. Any larger limit
has a longer line, and we did not try one, since it would change every launch for the sake of a layout that none has had. A player links to any seeder that it can reach, and [routes in the full launch](../../docs/capacity.md#seeders) have four or five hops.

**Test.** The expected failure below. It first shows that the polluter is expelled in time behind eight such players.

**Cost.** None.

**Still open.** To have a polluter expelled, a player must reach a peer that holds that part of the patch. It cannot if the path leads through more than 16 other players, or more than eight while it gets no keys. The expulsion then waits until a holder is nearer. The bad blocks are never passed on.
The expected failure is `so_is_one_whose_holder_lies_behind_nine` in `crates/protocol/tests/rules/audits.rs`.
