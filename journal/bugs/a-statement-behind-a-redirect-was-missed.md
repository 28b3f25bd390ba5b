# A withdrawal was missed if the manifest's URL redirected, or had a fragment

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** `/latest.manifest` redirected to the release's folder, where the withdrawal lay. With the origins down, `update` installed the
release. With `#1.2` after the URL it fetched the manifest again, in place of the statement.

**Cause.** The statement's place was made from the text that was given.

**Fix.** The fragment is dropped, and the statement is looked for both beside the given place and beside the one to which a redirect or a symbolic
link leads.

**Test.** `it_is_found_beside_the_manifest_to_which_a_url_or_a_link_leads` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** One more request after a redirect.

**Independent check.** The first tester's script passes, for a redirect and for a fragment. A second tester found that only the look at the start
follows the redirect: an update that was already running installed a release that was withdrawn there (3 of 3).
