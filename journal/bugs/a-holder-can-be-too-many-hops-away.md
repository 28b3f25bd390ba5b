# At the end of a very long line of players, a polluter stays until a holder is nearer

Found as new. Severity S2. Partly mended.

**Family.** Late expulsions after an outage.

**Found by.** An independent tester of the core, as a lead. A developer traced it.

**Promises.** 4a, Z128.

**How it showed.** An origin and 24 players stood in a line, and each could reach only its two neighbours. A polluter beside the last was not expelled in 45 to 60 s, in two runs. One beside the twelfth was expelled at once.
We ran it again and waited. The block was bad, and the last two players got no key. The polluter was expelled everywhere after 12.3 to 12.8 intervals, when the players that had saved were eleven links from the witness. All 24 saved the right file.

**Cause.** Three limits on hops. Keys and stamps pass 21 players and no more, since a distance of 64 counts as a loop. An audit is passed on by at most 8 peers that lack its generation, and a failed block by 16.
So a witness with no keys needs a holder within nine links, and one with keys within about seventeen. The second of those we have only read from the code.

**Fix.** Hops are there to bound how an audit multiplies. So one that goes on to a single neighbour now uses up a hop only once in 16 times, and passes about a hundred players in a line. Failed blocks are audited too.
Some limit must stay, since nothing shows that an audit is honest, and on a long enough line the round trips alone take two intervals. We did not run the line of real processes again.

**Test.** `so_is_one_whose_holder_lies_behind_nine_or_two_dozen` in `crates/protocol/tests/rules/audits.rs` fails without it.

**Cost.** Where nobody holds a generation, its audits wander further, within each forwarder's budget as before.

**Still open.** To have a polluter expelled, a player must reach a peer that holds that part of the patch. It seldom can if the path leads through over a hundred other players, or if it gets no keys and more than eight of them have neighbours that falsely claim to hold it. The expulsion then waits until a holder is nearer. The bad blocks are never passed on.
The expected failure is `an_audit_reaches_the_end_of_a_line_of_any_length` in `crates/protocol/tests/rules/audits.rs`.
