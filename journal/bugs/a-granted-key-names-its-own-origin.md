# A granted key names its own origin, and outlives its revocation

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** The thief of CI's key pushed a release whose manifest named an origin of its own. After `revoke` had succeeded, that origin confirmed the release to a player behind a stale CDN.

**Cause.** Only the owner may change the roster, but nothing compared a release's origins with it.

**Fix.** A release that no owner has signed stands only if the roster has every origin's key that it names.

**Test.** `a_granted_keys_release_stands_only_with_the_rosters_origins`.

**Cost.** An origin that is dropped from the roster takes CI's earlier releases with it.
