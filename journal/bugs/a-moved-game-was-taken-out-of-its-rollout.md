# A game that was moved to another disk was taken back out of its rollout

Found as new. Severity S3. Mended.

**Found by.** The independent test of the fixes to the player's side.

**How it showed.** After `mv` to another disk, `verify` failed 12 of 12 sound games, and `update` took about half of them back to the earlier release.

**Cause.** Such a game cannot be told from a copy, and [a copy drew a new lot](copies-of-an-install-shared-one-lot.md) at once.

**Fix.** A lot that was drawn elsewhere holds for a rollout that is in the install's own ledger, or whose release it has. It stays marked as drawn elsewhere, so the first update outside that rollout draws another.

**Test.** `a_moved_game_keeps_its_side_of_a_rollout_and_draws_anew_for_the_next`.

**Cost.** Copies of an install that has met a rollout stay on its side until that one ends. A run reads the profile once more.
