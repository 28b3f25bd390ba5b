# A hotfix draws a second key for an origin that the beta has added

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**Promises.** Z21.

**How it showed.** The beta had a third origin. A hotfix with the live release's `--keys` listed it too, and no origin would serve the hotfix. Neither `release` nor `promote` said anything.

**Cause.** Only the key of an origin that `amend` had added was taken from another release. `promote` compared origins with other channels only if its own had dropped a release.

**Fix.** An address that would get a new key takes the one that it has in a later release beside `--keys`. An earlier one that is still live may be a beta, or be left on an idle channel with a retired origin, so `release` then asks which key is meant. `promote` always compares.

**Test.** `a_hotfix_takes_the_key_of_an_origin_that_a_beta_has_added` and `promote_names_a_channel_whose_origins_have_other_keys`, and `a_second_hotfix_must_choose_the_key_of_an_origin_that_a_live_beta_has_added`, which all failed before.

**Cost.** If that key's file is gone, `release` needs `--new-origin-key`.

**What the first fix left.** `release` made a second key for an origin that only a beta has, if that beta is older than `--keys` and `promote --copy` has not made it live on a site that is in reach. Such an origin looks just like [a retired one](release-revives-a-retired-origins-key.md), whose key must not come back. Only `promote` then says so.

**With the ledger.** The roster binds each address to its key once a release has been promoted, so `release` no longer asks. For a beta that never was, the first hotfix names the beta's key as a spare, which a retired key never is. `a_second_hotfix_takes_the_key_of_an_origin_that_a_beta_has_added` now passes.
