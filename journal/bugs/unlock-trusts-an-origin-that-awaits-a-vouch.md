# Unlock trusts an origin that awaits a vouch

Found as new. Severity S1. Mended.

**Found by.** An independent test of the publisher's commands.

**How it showed.** `unlock` gave out the key of a release that was withdrawn elsewhere, once the lone origin had a new disk.

**Cause.** An origin does not tell the publisher that it awaits a vouch.

**Fix.** `unlock` also asks the origins as a player would, and needs a yes from one. That covers every reason for which an origin cannot tell, and needs no new message. One yes is enough, since `withdraw` succeeds only once every origin has been told.

**Test.** `unlock_waits_for_an_origin_that_can_tell`.

**Cost.** One more round of calls. While no origin serves the release and says yes, `unlock` asks for 12 s and exits with 7, unless it has `--origins-down`.
