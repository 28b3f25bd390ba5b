# A rollback with no withdrawal misses those who pre-loaded

Found as new. Severity S2. Mended.

**Found by.** An independent test of the updater.

**How it showed.** 2.0 was on two channels, and a player installed it by the pre-load's. The live channel then went back to 1.9. `update` and `status` of that channel exited with 3, even after a renewal.

**Cause.** `Facts::step_back` lets another channel take a game back only if the installed release is withdrawn or no longer served, and by default it is still served. The same rule refuses a stale copy from between two promotions.

**Fix.** The two copies have the same bytes, so `update` and `status` ask the origins. The step is taken if one follows the channel and has no later copy.

**Test.** `a_rollback_that_an_origin_confirms_reaches_a_game_that_came_another_way`.

**Cost.** One call to the origins, of up to 3.5 s. With no following origin in reach the step is still refused, since it [may be wrong](a-stale-channel-takes-back-what-a-manifest-installed.md).
