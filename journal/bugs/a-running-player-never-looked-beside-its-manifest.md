# A running player never looked beside its manifest again

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The only origin died and was moved, and the statement was put beside the manifest on the web. Newcomers saved, but a player that
was already downloading waited for ever.

**Cause.** The manifest's place was read once, and a peer that was cut off asked only the mirrors.

**Fix.** Such a peer, and an update's last look, also ask beside the manifest's URL, and beside the one to which it redirected. A first fix left the
second out, as an independent tester found.

**Test.** `a_running_player_that_is_cut_off_looks_beside_its_manifests_url` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** While the origins are down, the manifest's server gets a request from each peer about once a key interval, as each mirror does.

**Independent check.** The first tester's script passes. A second tester found that if the URL redirects, a running peer does not look where it leads:
a player went on waiting for a moved origin, and an update installed a withdrawn release (each 3 of 3).
After the fix for that, a third found that the player saves (one run) and the update exits with 11 (2 of 2).
