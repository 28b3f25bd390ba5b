# `repair` leaves the players of a restored game on a CDN stuck

Found as new. Severity S3. Mended.

**Found by.** The independent test of the store.

**How it showed.** After a restore and `repair`, players who had seen the lost ledger exited with 3 until the next real change.

**Cause.** With nothing to change, `repair` wrote the restored ledger again, and an install never goes back to an earlier one.

**Fix.** For a game with no origins, `repair` always signs a new ledger. That is a fork, which a player takes once the direct URL confirms it.

**Test.** `after_a_repair_a_player_that_has_seen_the_lost_ledger_updates`.

**Cost.** 16 bytes of history for each run. A game with origins is left as it was, since each new ledger would have to pass its CDN before it got a receipt.
