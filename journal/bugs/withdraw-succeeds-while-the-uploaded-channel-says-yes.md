# Withdraw succeeds while the uploaded channel says yes

Found as new. Severity S1. Mended.

**Found by.** An independent test of the publisher's commands.

**How it showed.** With `--web-confirms`, `withdraw` succeeded while a mirror that held the upload of a `promote --copy` still confirmed the release.

**Cause.** `read_back` looks only at the root of a mirror.

**Fix.** On each mirror, `withdraw` also reads `releases/ID/`, and the place that the given channel lists. A channel says yes by itself, so a manifest there counts as a yes unless the withdrawal lies beside it.

**Test.** `withdraw_fails_while_the_uploaded_site_says_yes`.

**Cost.** A few more requests for each mirror, under `--web-confirms` alone.
