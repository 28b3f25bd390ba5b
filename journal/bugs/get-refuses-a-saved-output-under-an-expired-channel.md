# `get` refuses a saved output under an expired channel

Found as new. Severity S3. Open.

**Family.** Nuisances.

**Found by.** An independent test of the fixes.

**Promises.** X10.

**How it showed.** `get CHANNEL` had saved a release. Run again after the channel's expiry, it exited with 13, where it used to exit with 0.

**Cause.** It is the cost of [heeding the expiry](get-saves-what-its-channel-no-longer-names.md), which is checked before the output is read.
An expired channel cannot show that the output is still the live release, so `update` refuses a game that is up to date in the same way. No exception has been tried.

**Still open.** `get CHANNEL` exits with 13 once the channel has expired, even if its output is already whole. The output is left as it is. Renew the channel, or give the release's manifest.
The expected failure is `an_output_that_is_saved_stays_so_under_an_expired_channel`.
