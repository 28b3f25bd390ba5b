# Neighbours that passed for slow could hold all the room for requests for nine minutes

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check on the rig, with blocks of 1 MiB, a download of 26 s took 570 s beside sixteen neighbours that sent nothing.

**Cause.** [The fix for slow senders](slow-blocks-thrown-away.md) gave any neighbour that owed two cancelled blocks the time that a block takes at 16 kbit/s.
Those blocks keep their room, and there is room for only 32 of that size.

**Fix.** Only the oldest links get that time, until their blocks fill half of the room. That download now takes 46 s.

**Test.** `neighbours_that_pass_for_slow_do_not_take_the_room_for_all` in `crates/protocol/tests/rules/slow_senders.rs`.

**Cost.** While older links owe that much, an honest sender that needs over 21 s for a block is banned for a while as stalled.

**Independent check.** The limit let older sitters [strand a player whose only honest holder was slow](sitters-got-a-slow-holder-banned.md). It is now lifted while the room is not wanted.
