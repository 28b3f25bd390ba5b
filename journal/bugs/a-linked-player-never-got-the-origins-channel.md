# A player that was linked to an origin never got its later channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of a swarm under random faults.

**How it showed.** A hotfix was promoted in the last half minute of `update --fetch-only`, which then ended with 13, with the origins and the web up. And with the web down, a whole download was not installed after the same release had been promoted again. Nor was a linked player told of a renewal, so without the web its channel expired.

**Cause.** An origin sent a later channel only on links that had just opened. Other players were to see its mark in a stamp and call again, but a second link to a neighbour is closed unread.

**Fix.** An origin sends a renewal or a later grant on all its links.

**Cost.** For each promotion or renewal, an origin sends its channels once to each of at most 256 neighbours.

**Test.** `a_player_that_has_long_been_linked_hears_once_of_a_promotion_or_a_renewal`, which was seen to fail without the fix.
