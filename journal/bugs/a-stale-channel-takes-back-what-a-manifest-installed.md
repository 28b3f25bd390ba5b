# A stale channel takes back a game that came by a manifest

Found as new. Severity S1. Partly mended.

**Found by.** A review of the rule for stale channels.

**How it showed.** A release was live, was rolled back, and was made live again. A player installs it by its manifest, and then reads the copy with the rollback. `update` goes back, and exits with 0. A stale copy that names a later hotfix of the old game does the same. So does the first case for a game from another channel, if the rollback had `--earlier 0`. An origin that follows the channel prevents all three while it is in reach.

**Cause.** The install has the same notes, and reads the same bytes, as one for which that copy is the latest and must be followed.

**Fix.** A channel that did not bring the game takes it to a lower number only if the installed release is withdrawn, or an origin that follows the channel has no later copy.

**Test.** `a_copy_from_between_two_promotions_leaves_a_game_that_came_another_way` and `an_origin_that_knows_of_a_second_promotion_leaves_that_game_up_to_date`.

**Cost.** Where no origin follows the channel, a rollback with no withdrawal reaches such a game only with `--allow-older`.

The hotfix is left. It has the higher number, and looks just like the first release that a studio puts on a channel after it has used manifests. To refuse it would stop that move for every studio whose origins do not follow.

**Still open.** While no origin that follows the channel is in reach, a stale copy that names a later hotfix of the old game can replace a new game that was installed by its manifest. Give the new game a `--number` above the hotfixes'.
The expected failure is `a_stale_copy_that_names_a_later_hotfix_leaves_a_game_that_came_by_a_manifest`.
