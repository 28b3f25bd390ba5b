# The library said `DOWNLOADING` of a game that was being rewritten

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** An update that lingers was paused in a rewrite. Its events had the phase of which the header says that the old game can be played.

**Cause.** Every `PROGRESS` had that phase, and a peer reports progress through all of an update's phases.

**Fix.** `PROGRESS` repeats the update's latest phase, until the game is ready. The header also says that a game which an earlier run left half updated cannot be played during a download.

**Test.** `progress_has_the_phase_that_the_update_is_in` in `bindings/c/src/event.rs`.

**Cost.** None.
