# A promotion from another folder fails players behind a cache

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** After a promotion in a fresh checkout, a player who had the previous release and a stale copy got exit 13 within seconds.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. The origin's mark put the player's copy in doubt, but the player could not read the origin's.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies.

**Test.** `a_promotion_in_a_fresh_checkout_reaches_a_player_whose_copy_is_stale`.

**Cost.** A second channel that is begun by copying [passes for the first](an-origin-mixes-up-two-channels-of-one-name.md) again.
