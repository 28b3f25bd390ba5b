# A restarted origin missed a withdrawal behind a redirect

Found as new. Severity S1. Mended.

**Found by.** [The check of the ledger's tests](../checking-the-ledgers-tests.md).

**How it showed.** An origin followed a channel whose URL redirects, and was restarted. A withdrawal in the format from before ledgers was then put beside an earlier release's manifest, and the origin went on serving that release.

**Cause.** The release's peer starts from the store's files, before the channel has been read, and so looks beside the URL that was given. Earlier programs noted the redirect on the disk.

**Fix.** While a channel's URL redirects, the origin looks beside each served release's manifest at the place to which it leads, whenever it checks the live one. That is once a minute by default, and needs no note that could hold a password.

**Test.** `a_restarted_origin_looks_for_withdrawals_where_the_channels_url_leads` in `crates/cli/tests/commands/stores.rs`.

**Cost.** Behind a redirect, two small requests a minute for each release.
