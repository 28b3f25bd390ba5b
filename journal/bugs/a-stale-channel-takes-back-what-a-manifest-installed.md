# A stale channel takes back a game that came by a manifest

Found as new. Severity S1. Mended.

**Found by.** A review of the rule for stale channels.

**Promises.** H13.

**How it showed.** A release was live, was rolled back, and was made live again. A player installs it by its manifest, and then reads the copy with the rollback. `update` goes back, and exits with 0. A stale copy that names a later hotfix of the old game does the same. So does the first case for a game from another channel, if the rollback had `--earlier 0`. An origin that follows the channel prevents all three while it is in reach.

**Cause.** The install has the same notes, and reads the same bytes, as one for which that copy is the latest and must be followed.

**First fix.** A channel that did not bring the game takes it to a lower number only if the installed release is withdrawn, or an origin that follows the channel has no later copy.

**Its cost.** Where no origin follows the channel, a rollback with no withdrawal reaches such a game only with `--allow-older`.

A hotfix with no such delta is made by the same commands as a studio's first release for a channel, which `a_studios_first_channel_updates_a_game_that_came_by_a_manifest` must install. Nothing that the player reaches has seen the later promotion, so the player can only take both or neither.

**What was tried.** Taking neither, unless an origin follows the channel. The expected failure then held. But a studio's first channel exited with 3 for every player whose version had no delta, and `status` failed while no origin answered.
That is plain use, so the change was dropped.

**Fix.** Every origin holds [the ledger](../an-install-follows-the-ledger.md), whether it follows a channel or not, and confirms only a player that holds the same one. The install keeps that ledger, so it never goes by the stale copy again.

**Test.** `a_stale_copy_leaves_a_game_that_came_by_a_manifest_beside_an_origin_that_follows_nothing` and `a_copy_from_between_two_promotions_leaves_a_game_that_came_another_way`.

**Cost.** None.
