# A polluter goes free if the only disk that had its bad block loses it

Found as new. Severity S2. No fix is possible.

**Family.** Forgers that go free.

**Found by.** A developer, while mending [the same after a plain restart](a-restart-freed-a-polluter.md).

**Promises.** 4a, 4e.

**How it showed.** By argument, and in a test. A polluter sends one bad block to one player. Before the next key, that player's disk is wiped, rolled back or rots,
or its power is cut, or it leaves for good. The polluter stays connected and is not expelled, though promise 4 says that it is.

**Cause.** Until it is judged, a bad block cannot be told from a good one, and the only honest copy is its receiver's.

**Fix.** There is none. Take two launches that differ only in that one block: it is good in the first and bad in the second. Let the receiver lose it just after it arrives.
From then on every honest peer has the same state in both. Promise 3 forbids an expulsion in the first, so there is none in the second.

Only a copy that is made before the loss could tell them apart. Promise 2 forbids passing on an unchecked block, and the loss can come before a copy has
left anyway. Syncing each block would shorten the time in which a power cut does this, but not end it, and would do nothing about a wipe. It would take
400 syncs a second at 50 MB/s, for a block and its label, so we do not.

A kill has the same effect only in the moment before the block is written. A seeder, or a player that has saved, judges a block as it comes and keeps no copy, so it
loses one that it was sent for a generation that it was fetching again after rot.

The lost block harms nobody, and the polluter's next one convicts it.

**Test.** `a_polluter_is_caught_though_its_only_victims_disk_lost_the_block` in `crates/protocol/tests/rules/restarted_witnesses.rs`. The lab's checker counts
such cases as `witness_died` or `block_rotted`, and the judge of histories as "4a, not judged". Neither then says that every promise held.

**Still open.** A polluter is not expelled for a bad block whose only receiver loses it before it is judged, by a power cut, a wipe or rot, or never comes back. The expected failure is
`a_polluter_is_caught_though_its_only_victims_disk_lost_the_block`.
