# With neither a key nor an honest holder in reach, a polluter is not expelled in time

Found as C2, C3, B42. Severity S2. No fix is possible.

**Family.** Late expulsions after an outage.

**Found by.** The independent review of the checker and the tests.

**Promises.** 4a.

**How it showed.** A player that is cut off from every origin, and from everyone who holds a generation, keeps a polluter as its neighbour until one of them is in reach again.

**Cause.** All that the player and its honest neighbours know of that generation is its hash. Take a polluter's block, and a good one with the same coefficients. To tell them apart is to learn something
of the generation from its hash alone. So whatever a peer does to the sender of one it does to the sender of the other, and promise 3 forbids expelling the honest sender. Promise 3 comes first.

Nor can every such block be kept for later. The next stranger may be the only honest holder, so promise 5 has the player ask it, and each stranger may send a block that nothing can judge. Promise 6 caps
what is kept, whatever the number of attackers. With more strangers than the cap has room for, a block must go or the download must stop. We keep the cap and finish. A larger cap would only raise the
number of tickets that it takes.

**Fix.** There is none. The blocks are kept while there is room, and [audited](no-deadline-without-keys.md) as soon as a holder is in reach. None of them is ever passed on.

A hash for each plain piece in the manifest would not help. Only a holder has plain pieces, so with none in reach no honest peer could send one. And the cut can come just after a coded block has arrived,
which hashes of pieces say no more about than the generation's hash does. Only a public homomorphic hash or signature could judge it, and the brief rules those out.

**Test.** The expected failures `so_is_one_with_no_holder_in_reach` in `crates/protocol/tests/rules/audits.rs` and `no_number_of_strangers_has_a_block_dropped_unjudged` in
`crates/protocol/tests/rules/room_for_evidence.rs`.

**Cost.** None.

**Independent check.** The argument was read, and holds for any cap. It does not show that a given number of polluters must escape. The ten of the first report now [fit on the shelf](requested-blocks-were-dropped-unjudged.md).

**Still open.** A player that can reach no origin and nobody honest who has that part of the patch cannot tell a bad block from a good one, so the two key intervals run only from when it can. The expected
failure is `so_is_one_with_no_holder_in_reach`.
