# Withdraw succeeds while the uploaded channel says yes

Found as new. Severity S1. Open.

**Found by.** An independent test of the publisher's commands.

**How it showed.** With `--web-confirms`, `withdraw` succeeded while a mirror that held the upload of a `promote --copy` still confirmed the release.

**Cause.** `read_back` looks only at the root of a mirror.

**Fix.** None has been tried. It could read `releases/ID/` there too.

**Test.** `withdraw_fails_while_the_uploaded_site_says_yes`, which is expected to fail.

**Still open.** Under `--web-confirms`, `withdraw` can exit with 0 while an uploaded copy of the channel still confirms the release. Upload the channel's folder again.
