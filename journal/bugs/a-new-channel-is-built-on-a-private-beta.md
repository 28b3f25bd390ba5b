# A new channel is built on a private beta, or on a sealed pre-load

Found as new. Severity S1. Mended.

**Found by.** The independent test of known and suspected bugs, and that of a studio's month, on real processes.

**How it showed.** After a hotfix, the first push to a new channel listed a private beta's objects, and the swarm gave them to its players. Beside a pre-load, the same push failed.

**Cause.** The default base was the live release with the lowest number.

**Fix.** It is the release of `live`, and never a sealed one. In a game with no such channel it is the one that all channels have, or the push is refused. See [a channel's history](../a-channels-history.md).

**Test.** `a_new_channel_builds_on_the_players_release_beside_a_beta_and_a_pre_load` and `with_no_channel_called_live_a_new_one_builds_only_on_what_all_have`.

**Cost.** The first push to `live` uploads the whole game, even if a beta has most of it.
