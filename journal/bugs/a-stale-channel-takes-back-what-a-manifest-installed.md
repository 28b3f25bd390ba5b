# A stale channel takes back a game that came by a manifest

Found as new. Severity S1. Open.

**Found by.** A review of the rule for stale channels.

**How it showed.** A release was live, was rolled back, and was made live again. A player installs it by its manifest, and then reads the copy with the rollback. `update` goes back, and exits with 0. A stale copy that names a later hotfix of the old game does the same. So does the first case for a game from another channel, if the rollback had `--earlier 0`. An origin that follows the channel prevents all three while it is in reach.

**Cause.** The install has the same notes, and reads the same bytes, as one for which that copy is the latest and must be followed.

**Fix.** None from signed files alone. Refusing would keep a rollback from every game that came by a manifest. What is left to try is to take such a step only once an origin has confirmed that very copy.

**Still open.** While no origin that follows the channel is in reach, a stale copy of it can take back a game that was installed by a manifest. The copy must hold a rollback that the studio has since undone, or a later hotfix of the old game. A rollback with `--earlier 0` does so to a game from another channel too.
The expected failure is `a_copy_from_between_two_promotions_leaves_a_game_that_came_by_a_manifest`.
