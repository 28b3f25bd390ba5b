# Without keys, polluters could have their bad blocks dropped to make room

Found as C3, J13, K16. Severity S2. Partly mended.

**How it showed.** Of ten polluters that each spoiled the last block of a refetch, six were never convicted. Fifty accomplices with two useless blocks each had a polluter's one bad block dropped.

**Cause.** Once blocks that awaited a verdict took half of the room for requests, the signer with the most lost its newest. So an attacker chose what went, and nobody had been asked about it.

**Fix.** [Audits](no-deadline-without-keys.md) convict the signers of bad blocks within an interval, which also frees their room. Nothing that was asked for is dropped unless the download has had no
room to go on for a whole interval, beside a neighbour with blocks to offer. By then the likeliest holders have been asked. What goes is drawn by lot.

**Test.** `a_bad_block_outlasts_the_useless_blocks_of_any_number_of_accomplices` and `twenty_polluters_that_each_spoil_a_whole_set_are_all_convicted_while_a_holder_is_in_reach` in
`crates/protocol/tests/rules/room_for_evidence.rs`.

**Cost.** Speed: while no keys come, accomplices that fill the memory with useless blocks can hold up a download for an interval at a time.

**Independent check.** By reading. The first report's ten polluters, as it wrote them, are the case that is still open, since no honest holder is in reach until the last has gone.
[Liars can delay an audit](liars-slow-an-audit.md) beyond the time for which a block is safe, so a bad one could be drawn though an honest holder is in reach. We did not reproduce that.

**Still open.** If neither a key nor an honest holder is in reach, and polluters send more than fits in memory (48 MiB at blocks of 256 KiB), some of their blocks are dropped and they may go free.
No fix is possible with bounded memory. The expected failure is `so_are_any_number_when_the_holder_comes_later`.
