# A restarted origin that copies a fix hides a withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent check of swarms under faults.

**How it showed.** An origin was restarted while it copied a large release. Meanwhile a player with a stale cache installed a withdrawn one.

**Cause.** The peers that told of withdrawals waited behind the copy.

**Fix.** An origin keeps each withdrawal in an archive that needs no manifest and is never deleted, and loads it before it opens its port. One desk answers from there for every patch that has no peer. The port opens before the copy begins.

**Test.** `a_restarted_origin_tells_of_withdrawals_while_it_copies_its_only_release`.

**Cost.** None.
