# A withdrawal after the promotion is lost

Found as B55. Severity S1. Mended.

**Found by.** A review of the manual's caveats.

**How it showed.** The studio promoted first and withdrew afterwards. `withdraw` had no answer from an origin that was up, and a player with a stale channel installed the release.

**Cause.** An origin refused calls for a release that it had deleted.

**Fix.** An origin keeps each withdrawal in an archive that needs no manifest and is never deleted, and loads it before it opens its port. One desk answers from there for every patch that has no peer. It takes any withdrawal that a key of its channels has signed. See [who says yes](../who-says-yes.md).

**Test.** `an_origin_takes_the_withdrawal_of_a_release_that_it_has_dropped_or_never_had`. The script that first showed it now deletes `copies.txt` before `withdraw`, so that the web is not told.

**Cost.** Two small files for each withdrawal, in the state folder and in the store, for good.
