# A player that had moved kept to its old router's lease

Found as new. Severity S3. Mended.

**Found by.** An independent test of the transport, by reading.

**How it showed.** In namespaces, a player with a port by PCP moved to another home network. It never asked the new router.

**Cause.** Only the end of a lease, after up to two hours, led to a new search.

**Fix.** The lease is dropped when the player's private address changes, or the origins no longer see the router's outside one.

**Test.** `a_player_that_has_moved_asks_its_new_router`, which was seen to fail without the fix.

**Cost.** None.
