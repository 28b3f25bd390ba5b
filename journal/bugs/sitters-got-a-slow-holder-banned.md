# Neighbours that passed for slow could have the only honest holder banned before each of its blocks

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check on the rig, with blocks of 1 MiB, a player's only honest holder needed 25 s for each. Behind sixteen older links that sent nothing,
no block had come after 1,600 s. Without them the download took 803 s.

**Cause.** [The limit on waiting for slow senders](sitters-passed-for-slow.md) gave all the patience to the oldest links. They kept it by giving up their blocks just in time,
and the honest holder was banned as stalled at each try.

**Fix.** The limit is there to free room for others, so it is lifted while no block has come for 16 s though there is room to ask. That download now takes 808 s.
Beside 18 to 22 sitters that keep two blocks each, it took 808 to 1,195 s, and the holder was sometimes banned.

**Test.** `a_slow_holder_is_enough_behind_older_neighbours_that_pass_for_slow` in `crates/protocol/tests/rules/slow_senders.rs`.

**Cost.** While nobody delivers, sitters may hold all but four blocks of the room. The limit returns with the first block from anyone.
