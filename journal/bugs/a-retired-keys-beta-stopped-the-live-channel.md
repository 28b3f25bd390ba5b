# A beta under the retired key ended the origins' yes for the live channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** A release went from the beta to the live channel, and only that was handed over. The old key promoted further betas, and every player of the live channel then ended with 13.

**Cause.** The origin went on serving the release under the beta, where it had first seen it. The server refused the later betas, but the release's peer reads its channel itself, took them, and found that they no longer listed the release.

**Fix.** A server serves a release under a channel whose key has been handed over only if no other lists it.

**Cost.** At a handover, the peer of such a release starts again once.

**Test.** `a_beta_that_goes_on_under_the_retired_key_does_not_end_the_yes_for_the_live_channel`, which was seen to fail without the fix.
