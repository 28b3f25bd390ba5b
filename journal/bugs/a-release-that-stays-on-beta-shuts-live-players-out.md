# A release that stays on beta shuts live players out

Found as new. Severity S3. Open.

**Family.** Updates that stop or wait.

**Found by.** The independent check of a studio's whole record.

**Promises.** 3e, 8g.

**How it showed.** A player's copy of `live` named a release that had left `live`, and that `beta` still served. The origins refused its honest ticket, and closed the link before it had their ledger. It reported `turned_away`, downloaded the old release from the CDN, and exited with 13, in 5 of 5 runs.
With no second channel it went on to the new release. It takes `--earlier 0` or three pushes, and a stale cache or a slow start. With `--direct` it finished, after the false report and the useless download.

**Cause.** `has_left` in `crates/protocol/src/reach.rs` opens such a link only if no channel at all serves the release.

**Fix.** None yet. Left to try: ask whether the ticket's own channels do, and open the link for ledgers alone.

**Test.** The expected failure below first shows that the player keeps its link if there is no beta.

**Cost.** None.

**Still open.** A player whose copy of its channel names a release that only another channel still serves is turned away. Its update fetches that release in vain, and without `--direct` it exits with 13.
The expected failure is `a_live_player_with_a_stale_ledger_is_let_in_though_a_beta_still_serves_its_release`, in `crates/protocol/tests/rules/game_swarm/statements.rs`.
