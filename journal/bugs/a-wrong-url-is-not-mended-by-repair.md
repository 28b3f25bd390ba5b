# `repair` does not mend a wrong URL

Found as new. Severity S2. Mended.

**Found by.** The independent test of a studio's month by the manual.

**How it showed.** On a CDN alone, `init` was given a wrong `--url`. After the setting was corrected, `repair` succeeded and players still stalled.

**Cause.** Each release names the store's URL as its mirror, and `repair` changed only the ledger's.

**Fix.** It replaces that mirror in every served release, in the same change. `init` still does not test the URL, since a CDN is often set up afterwards.

**Test.** `a_repair_gives_the_live_release_a_corrected_url`.

**Cost.** One read of each served manifest, when the URL changes.
