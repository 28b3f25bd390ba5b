# A lost delta stalled an update although the whole build was there

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** The only copy of a delta had rotted. A first install finished, and an update waited for ever.

**Cause.** The route was chosen once, by its cost.

**Fix.** After 20 key intervals of `no_blocks` while keys still come, the update plans without the deltas that it lacks, [if the whole build is offered and fits](a-late-origin-makes-players-drop-their-delta.md).

**Test.** `an_update_whose_delta_nobody_has_takes_the_whole_build`.

**Cost.** Such a player fetches the changed stretches whole.
