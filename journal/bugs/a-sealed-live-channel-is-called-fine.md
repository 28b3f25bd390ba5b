# A sealed live channel is called fine

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** The sealed release was promoted to the live channel and not unlocked. Nobody could install, and the verdict was `fine`, since the beta was open.

**Cause.** `live_is_sealed` needed every channel to be sealed.

**Fix.** The first channel decides, as it does for the metrics.

**Test.** `an_open_beta_does_not_make_up_for_a_sealed_live_release`.

**Cost.** An origin that is given a pre-load's channel first has the problem until the unlock.
