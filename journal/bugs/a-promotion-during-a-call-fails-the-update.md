# A promotion during a call fails the update

Found as new. Severity S3. Mended.

**Found by.** One failure of `a_game_that_seems_up_to_date_asks_an_origin_and_needs_none` on a busy machine. The cause was found by reading, and that run was not traced.

**How it showed.** A game with a stale channel asked an origin that was just taking up a promotion, and `update` exited with 13.

**Cause.** The link brought the old channel, and the stamp the mark of the new one. A game that seems up to date calls each origin only once.

**Fix.** An origin sends a new grant on the links of the last 3.5 s too.

**Test.** `a_caller_hears_of_a_promotion_that_comes_before_its_stamp`.

**Cost.** One more message for each channel to those callers.
