# The same parts in another order counted as a new choice, and ended a pre-load's

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** The game had `en,hd`, and pre-loaded `en,hd,dlc`. A check with `--parts hd,en` made the launch end without `dlc`.

**Cause.** Choices were compared as lists.

**Fix.** They are compared as sets.

**Test.** `a_check_that_repeats_the_games_parts_leaves_a_fetch_its_new_part`.

**Cost.** None.
