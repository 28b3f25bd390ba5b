# Unlock trusts an origin that awaits a vouch

Found as new. Severity S1. Open.

**Found by.** An independent test of the publisher's commands.

**How it showed.** `unlock` gave out the key of a release that was withdrawn elsewhere, once the lone origin had a new disk.

**Cause.** An origin does not tell the publisher that it awaits a vouch.

**Fix.** None has been tried. It could say so, and `unlock` count it as silent.

**Test.** `unlock_waits_for_an_origin_that_can_tell`, which is expected to fail.

**Still open.** `unlock` believes an origin on a new disk that nobody has vouched for, and so can give out the key of a withdrawn release.
