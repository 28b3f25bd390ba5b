# A site that is made again after a handover shuts out every launcher

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The site's folder was lost, and the weekly `promote` began it anew with exit 0. The channel had no handover, so every update exited with 3.

**Cause.** Only the channels in the same folder kept a game's handovers.

**Fix.** `promote` keeps a signed copy of them beside the key, and a new channel takes them from there. It warns if a channel is begun with a key that has been handed over. A handover by an earlier program is noted at the next promotion.

**Test.** `a_site_that_is_made_again_keeps_the_handover`.
