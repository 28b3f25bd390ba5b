# An import forgets an added origin

Found as new. Severity S1. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** The live release had an added origin, which `init` left out. With that one cut off, `promote` and `revoke` said that every origin had the change, and it went on confirming the old release.

**Cause.** The roster came from the latest release alone, which was the beta's.

**Fix.** Once all channels are in, the roster gains the origins of each release that they serve. So it does when an older release goes live, and when a store is repaired.

**Test.** `the_roster_has_the_origins_of_every_served_release_whichever_channel_comes_first`.

**Cost.** Commands wait for an origin that is gone, if a release that was served at the import names it. `repair` reads the served manifests once more.
