# An update that waited behind a stale CDN asked nobody else

Found as new. Severity S2. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** A pre-load on a CDN alone waited for ever for the key of a release that had been replaced. A running update missed the release that a revocation had signed again, and a login called only the service's old address.

**Cause.** Each of these waits read only the site.

**Fix.** Every wait, retry and final error asks the origins and the direct URL too ([one rule](../one-rule-for-a-channel.md)).

**Test.** `a_pre_load_behind_a_stale_cdn_hears_of_its_key_and_of_its_successor`, `a_stale_cdn_keeps_no_release_from_an_update_that_lingers` and `a_stale_channel_whose_release_is_gone_or_too_large_is_passed_over`.

**Cost.** A waiting player that hears no origin reads the direct URL every 24 key intervals.
