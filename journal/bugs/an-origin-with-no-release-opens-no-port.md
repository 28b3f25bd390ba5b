# An origin with no release to serve opens no port

Found as new. Severity S2. Mended.

**Found by.** An independent trial.

**How it showed.** A stolen origin was switched off, and its key was then revoked. `revoke` withdrew every release and waited for that origin. Started with its new key, the origin never answered, so `revoke` exited with 7 each time, and no channel gave an update.

The same was seen of an origin whose held ledger lacked its channel and had forked from the site's. It served nothing, and players stalled until `repair`.

**Cause.** An origin opened its port only once it had a release to serve. `revoke` signs the live releases again only once every origin has given a receipt for the revocation. Each waited for the other.

**Fix.** A following origin that has no release opens its port with only the desk, at the address that a ledger gives its key. It hands the port over to the first release, and a command that is linked then dials again.
So the studio gets its receipts, and folds in its ledger at the next change.

**Test.** `a_revocation_ends_once_the_origin_that_was_off_runs_with_its_new_key` in `crates/cli/tests/commands/revocations.rs`, and `an_origin_whose_ledger_has_forked_and_lacks_its_channel_is_heard_by_the_next_push` in `origin_sources.rs`.

**Cost.** None. An origin that has never seen a ledger of the game, since all its channels are yet to be made, still has no port.
