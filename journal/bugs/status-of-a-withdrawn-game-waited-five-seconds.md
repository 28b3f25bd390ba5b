# `status` of a withdrawn game waited five seconds for a silent origin

Found as new. Severity S3. Mended.

**Found by.** The independent test of the fixes to the player's side.

**How it showed.** With the only origin paused, `status` took 5 s. It has 3.5 s for the origins.

**Cause.** It asks every source for the release's successor, and waited as long as an update does.

**Fix.** It waits for one dial, 3.5 s. An update keeps its 5 s, since it would rather find a fix than exit with 11.

**Test.** `status_of_a_withdrawn_game_waits_no_longer_for_a_silent_origin_than_any_status`.

**Cost.** `status` misses a successor that only a source slower than 3.5 s has, and then tells of the withdrawal alone.
