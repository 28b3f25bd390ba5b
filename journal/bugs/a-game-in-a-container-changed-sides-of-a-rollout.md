# A game in a container changed sides of a rollout at every update

Found as new. Severity S3. Mended.

**Found by.** The independent test of the fixes to the player's side.

**How it showed.** With an empty `/etc/machine-id` and a new host name at each start, one install went to and fro between two releases.

**Cause.** It looked like a new copy at each start, and drew a new lot.

**Fix.** The same as for [a moved game](a-moved-game-was-taken-out-of-its-rollout.md). Such an install now draws once for each rollout.

**Test.** `a_game_with_a_new_home_at_every_update_stays_on_one_side`.

**Cost.** None besides.
