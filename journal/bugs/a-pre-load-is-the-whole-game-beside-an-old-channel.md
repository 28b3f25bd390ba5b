# A pre-load is the whole game beside an old channel

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's month by the manual, on real processes.

**How it showed.** A sealed push built on an old beta or on the last pre-load. Players of the live release fetched 220 MiB for one changed line.

**Cause.** The default base was the channel's own release, or the one with the lowest number.

**Fix.** A pre-load builds on the release of `live`, unless it mends one that is still sealed.

**Test.** `a_pre_load_builds_on_the_players_release_unless_it_mends_another`.

**Cost.** None.
