# `withdraw` succeeds though the web folder was not written

Found as new. Severity S1. Mended.

**Found by.** An independent test of untried leads.

**How it showed.** The web folder's disk was full for a moment. `withdraw` warned and exited with 0, `renew` went on, and a player who reached no origin installed the release.

**Cause.** A file that could not be written counted for nothing once a peer had been told. `renew` asked no origin, and nothing read the mirrors back.

**Fix.** `withdraw`, `unlock` and `amend` try every file, tell the peers, and then fail if any file was not written. Where the web may confirm a release, `withdraw` reads each mirror as a player would, and fails while one still confirms it, or is listed and silent. `renew` asks the origins.

**Test.** `a_withdrawal_fails_while_any_of_its_files_cannot_be_written_but_reaches_the_origin`, `a_withdrawal_fails_while_a_mirror_still_confirms_the_release` and `nor_if_only_an_origin_knows_that_the_release_is_withdrawn`. The reproducing script's release now has `--web-confirms`, since its player reaches only the web.

**Cost.** With `--web-confirms`, a studio that uploads by hand runs `withdraw` twice: before the upload, and after it.

Since [the ledger](../an-install-follows-the-ledger.md), no web server confirms a release, so the tests of that are gone.
