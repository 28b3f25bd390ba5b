# An origin that was still copying had the live manifest called out of date

Found as new. Severity S3. Mended.

**Found by.** An independent check of histories.

**How it showed.** While a real origin copied the new release at 1 Mbit/s, a player reported `other_patch`, and was advised to get its manifest again.

**Cause.** To a probe, only the swarms that were running were there.

**Fix.** A probe also finds the live releases of the origin's channels. The player reports `no_peers`, whose message now names this cause.

**Test.** `an_origin_that_lacks_the_live_release_is_not_said_to_serve_another_patch`, which was seen to fail without the fix.

**Cost.** None.
