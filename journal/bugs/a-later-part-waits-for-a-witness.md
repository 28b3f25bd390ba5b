# A later part waits while the last part's peer stays as a witness

Found as new. Severity S3. Open.

**Family.** Updates that stop or wait.

**Found by.** A review of the fix that lets an update stay as a witness.

**Promises.** None.

**How it showed.** A player convicted a polluter while no origin was in reach. After `playable`, the next part did not begin for two key intervals.

**Cause.** Each part has a peer of its own, with the same identity and state folder. So the next cannot start until the last has ended.

**Fix.** None yet. The last peer could leave once it has judged its blocks, and the next carry its proofs on. That is safe only if a restarted peer is a witness again.

**Test.** `a_later_part_begins_though_the_player_is_a_witness`.

**Cost.** None.

**Still open.** A player that holds a proof which no origin has listed begins each later part up to two key intervals late. The game is playable meanwhile.
