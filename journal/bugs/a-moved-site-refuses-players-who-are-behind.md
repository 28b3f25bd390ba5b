# A moved site refuses players who are behind

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** After a site had changed both its folder and its URL, a player whose release was no longer listed got exit 3 for a step forward.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. An install knows its channel by the id or by the place, and both had changed.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies.

**Test.** `a_moved_site_takes_a_game_forward_that_it_no_longer_lists`.

**Cost.** A second channel that is begun by copying [passes for the first](an-origin-mixes-up-two-channels-of-one-name.md) again.
