# A stale channel takes back a game that came by a manifest

Found as new. Severity S1. Partly mended.

**Found by.** A review of the rule for stale channels.

**Promises.** H13.

**How it showed.** A release was live, was rolled back, and was made live again. A player installs it by its manifest, and then reads the copy with the rollback. `update` goes back, and exits with 0. A stale copy that names a later hotfix of the old game does the same. So does the first case for a game from another channel, if the rollback had `--earlier 0`. An origin that follows the channel prevents all three while it is in reach.

**Cause.** The install has the same notes, and reads the same bytes, as one for which that copy is the latest and must be followed.

**Fix.** A channel that did not bring the game takes it to a lower number only if the installed release is withdrawn, or an origin that follows the channel has no later copy.

**Test.** `a_copy_from_between_two_promotions_leaves_a_game_that_came_another_way` and `an_origin_that_knows_of_a_second_promotion_leaves_that_game_up_to_date`.

**Cost.** Where no origin follows the channel, a rollback with no withdrawal reaches such a game only with `--allow-older`.

The hotfix has the higher number. A channel that has not had the game, and names a release with no delta from it, now waits for an origin. If that one follows nothing, the release is refused if it has a delta from one of the game's ancestors, since it was then made past the game.
The tests are `a_stale_copy_that_names_a_later_hotfix_leaves_a_game_that_came_by_a_manifest` and `so_it_does_beside_an_origin_that_follows_nothing`. A studio that moves from manifests to a channel, and whose deltas skip a player's version, now needs origins that follow.

A hotfix with no such delta is made by the same commands as a studio's first release for a channel, which `a_studios_first_channel_updates_a_game_that_came_by_a_manifest` must install. Nothing that the player reaches has seen the later promotion, so the player can only take both or neither.

**What was tried.** Taking neither, unless an origin follows the channel. The expected failure then held. But a studio's first channel exited with 3 for every player whose version had no delta, and `status` failed while no origin answered.
That is plain use, so the change was dropped.

**Still open.** If an origin that follows no channel still serves a late hotfix of the old game, and that has no delta from the old game, a stale channel that names it can replace a new game that was installed by its manifest. Have the origins follow the channel.
The expected failure is `a_stale_hotfix_with_no_delta_leaves_such_a_game_too`.
