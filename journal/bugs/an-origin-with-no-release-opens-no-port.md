# An origin with no release to serve opens no port

Found as new. Severity S2. Open.

**Found by.** An independent trial.

**Promises.** None.

**How it showed.** A stolen origin was switched off, and its key was then revoked. `revoke` withdrew every release and waited for that origin. Started with its new key, the origin never answered, so `revoke` exited with 7 each time, and no channel gave an update.

The same was seen of an origin whose held ledger lacked its channel and had forked from the site's. It served nothing, and players stalled until `repair`. No test shows this second form.

**Cause.** An origin opens its port only once it has a release to serve. `revoke` signs the live releases again only once every origin has given a receipt for the revocation. Each waits for the other.

**Fix.** None yet. The error and [the manual](../../docs/stolen-keys.md) name `--origins-down`. An origin that answered the studio with no release to serve would end the wait.

**Test.** The expected failure below, in `crates/cli/tests/commands/revocations.rs`.

**Cost.** None.

**Still open.** `revoke` of the key of an origin that is switched off exits with 7 for ever, even once that origin runs with its new key, and meanwhile no channel gives an update. Run it with `--origins-down`, and then again without. An origin whose ledger lacks its channel and has forked from the site's also opens no port, and players stall. Run `repair` for that.
The expected failure is `a_revocation_ends_once_the_origin_that_was_off_runs_with_its_new_key`.
