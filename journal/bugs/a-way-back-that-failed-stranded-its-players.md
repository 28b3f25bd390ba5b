# A way back that failed kept players on the withdrawn release

Found as new. Severity S2. Mended.

**Found by.** The independent test of installs.

**How it showed.** If the origin could not copy the delta back, or the CDN lacked its manifest, players of the bad release exited with 13 or 7. Newcomers got the live release.

**Cause.** The way back was treated as a release of its own.

**Fix.** One that cannot be loaded, admitted, fetched or confirmed is given up for the live manifest ([one rule](../one-rule-for-a-channel.md)).

**Test.** `a_way_back_that_cannot_be_loaded_gives_way_to_the_live_manifest` and `a_way_back_that_no_origin_serves_gives_way_to_the_live_manifest`.

**Cost.** A player that is quicker than an origin's copy of a large delta may take the longer way.
