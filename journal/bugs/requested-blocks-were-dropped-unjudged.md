# Without keys, polluters could have their bad blocks dropped to make room

Found as C3, J13, K16, B43. Severity S2. Partly mended.

**Family.** Forgers that go free.

**Found by.** Independent reviews.

**Promises.** 4a, 4e.

**How it showed.** Of ten polluters that each spoiled the last block of a refetch, six were never convicted. Fifty accomplices with two useless blocks each had a polluter's one bad block dropped.

**Cause.** Once blocks that awaited a verdict took half of the room for requests, the signer with the most lost its newest. So an attacker chose what went, and nobody had been asked about it.

**Fix.** [Audits](no-deadline-without-keys.md) convict the signers of bad blocks within an interval, which also frees their room. Nothing that was asked for leaves memory unless the download has had no
room to go on for a whole interval, beside a neighbour with blocks to offer. By then the likeliest holders have been asked. What goes is drawn by lot.

It goes to a shelf on disk (`transfer/gate/shelf.rs`), which outlasts a restart and counts towards the cap of promise 6b. It comes back when memory has room, or when its generation is whole. Twenty such polluters are now all convicted.

That mends every case with a key or an honest holder in reach. With [neither](no-key-and-no-holder.md), the shelf can fill too, and the ways to drop nothing all fail.

- *Keep everything.* Promise 6b caps unchecked bytes, on disk too, whatever the number of attackers.
- *Keep less of each block.* A proof needs the signed chunk in which the block is wrong. Let each polluter send a set of 32 random blocks. For all that the player knows, any of those sets may be the
  true generation but for one byte, in any chunk. So it needs every chunk of every set, and random bytes do not compress.
- *Ask for no more once the memory is full,* until an audit has freed it. Then polluters say that they hold half of the generation each, so that no audit can be expected of them. Two honest neighbours with a half each, who
  are linked only through this player, look just the same, and nobody else may ever come. To refuse them is to let a few tickets stop three downloads for good. Finishing comes first.

**Test.** `a_bad_block_outlasts_the_useless_blocks_of_any_number_of_accomplices` and `twenty_polluters_that_each_spoil_a_whole_set_are_all_convicted_while_a_holder_is_in_reach` in
`crates/protocol/tests/rules/room_for_evidence.rs`. Without the shelf, `so_are_more_whose_blocks_must_wait_on_disk` and the two after it fail.

**Cost.** Speed: while no keys come, accomplices that fill the memory with useless blocks can hold up a download for an interval at a time. They can also make the state folder 512 MiB larger.

**Independent check.** By reading, before the shelf. [Liars can delay an audit](liars-slow-an-audit.md) until a bad block is drawn though an honest holder is in reach. Its verdict then waits until it comes back.

**Still open.** If neither a key nor an honest holder is in reach, attackers can send more blocks than fit in memory and in 512 MiB of disk. That takes about 70 tickets at blocks of 256 KiB, or six if the disk is full. Some blocks are then dropped, and their polluters may go free.
The expected failure is `no_number_of_strangers_has_a_block_dropped_unjudged`.
