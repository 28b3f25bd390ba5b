# One bad read ends a remembered withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** After one read error at a start, or one rotten bit in a kept manifest, an origin never told of a withdrawal again.

**Cause.** A failed listing counted as no withdrawals, and what was not listed was deleted.

**Fix.** An origin keeps each withdrawal in an archive that needs no manifest and is never deleted, and loads it before it opens its port. One desk answers from there for every patch that has no peer.

**Test.** `an_origin_takes_the_withdrawal_of_a_release_that_it_has_dropped_or_never_had`, in which the origin has no manifest. The script that first showed it flips a bit in the dropped release's manifest, which is no longer kept. It was run again with that bit flipped in the kept withdrawal.

**Cost.** Two small files for each withdrawal, in the state folder and in the store, for good.
