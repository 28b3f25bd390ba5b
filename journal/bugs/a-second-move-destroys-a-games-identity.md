# A second move destroyed a game's identity

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients.

**How it showed.** A game was moved and moved back, and the launcher asked for its key each time. The key of the account's only ticket was gone for good.

**Cause.** Only one former identity was kept.

**Fix.** Up to 64 more are, and any of them comes back for its ticket. Beyond that the first ones stay, and the last.

**Test.** `a_game_that_is_moved_again_and_again_keeps_its_first_ticket`, which was seen to fail without the fix.

**Cost.** None.
