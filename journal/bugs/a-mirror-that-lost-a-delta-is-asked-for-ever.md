# A mirror that had lost a delta was asked for it for ever

Found as new. Severity S2. Mended.

**Promises.** None.

**Found by.** A review of updates from a mirror alone.

**How it showed.** No origin was in reach, and the mirror answered 404 for a delta's object. `update` tried it again for ever, though the mirror had the whole build.

**Cause.** [The turn to the whole build](a-lost-delta-stalls-an-update-beside-the-whole-build.md) began only while an origin's keys came, and counted only what neighbours offered.

**Fix.** Any stall now starts the wait, which is 4 key intervals without keys and begins anew when they first come. What neighbours lack of the other route is then asked of the mirrors, 512 bytes for each object, and the plan changes only if all of it is offered.

Turning at the first 404 was considered. A mirror that has not been filled yet answers so for everything, and its players would [drop a delta that a late origin has](a-late-origin-makes-players-drop-their-delta.md).

**Test.** `with_no_origin_a_mirror_that_has_lost_the_delta_gives_the_whole_build`, which hung without the fix, and `a_mirror_that_has_nothing_yet_does_not_cost_the_delta`.

**Cost.** One small request to each mirror at each wait's end, or one for each object if the mirror has them. The other route is always the whole build, or the deltas that were given up for it.
