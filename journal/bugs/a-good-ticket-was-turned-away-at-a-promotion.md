# A good ticket was turned away just after a promotion or a rollback

Found as new. Severity S3. Mended.

**Found by.** Random simulated launches with hotfixes, about one in thirty.

**How it showed.** An origin told a player that its ticket was bad.

**Cause.** A game's ticket covers what its channels serve, by the callee's ledger. That failed for a caller whose release had just left the channel, and at an origin that held a new release before its keeper had synced the ledger.

**Fix.** The first caller is let in with no object in reach, and so hears of the change. The second waits until the ledger is there, and calls again.

**Test.** `a_newcomer_from_a_stale_cache_hears_of_the_rollback_and_keeps_its_link` and `an_origin_turns_no_ticket_away_while_its_keeper_syncs_the_promotion`.

**Cost.** Anyone with a true ticket for the game can hold a place for six key intervals under a release that has left.
