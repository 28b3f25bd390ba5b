# A routine `--fetch-only` of the live game ended a pre-load's new part

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** The game had `en,hd`, and pre-loaded `en,hd,dlc`. The launcher looked for a hotfix with `--fetch-only --parts en,hd`, and the launch then ended without `dlc`.

**Cause.** Only updates knew that to repeat the game's parts is no new choice. And a fetch that ended moved to the end of the list of choices, even if it only repeated one.

**Fix.** A fetch of the installed release notes no choice if it repeats the game's, unless another fetch differs in that release's own parts. A finished fetch keeps its place.

**Test.** `a_check_that_repeats_the_games_parts_leaves_a_fetch_its_new_part`, and `so_does_a_plain_fetch_that_repeats_an_earlier_one`.

**Cost.** None.
