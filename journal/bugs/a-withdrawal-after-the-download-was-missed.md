# A release that was withdrawn between an update's download and its commit was installed

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** An update was held after its download, as by a long check or a sleeping machine. The release was withdrawn and the origin knew, but it was
installed. So it was when a lingering peer had been told but could not store that, and when the only mirror first answered 503.

**Cause.** Having received bytes counted as having heard, until the next pause. Only the state folder was read, and a mirror was asked once.

**Fix.** An update to another release always asks, just before it first changes the game. It also heeds what its peer has reported, and asks a failing mirror
again until the time is up.

**Test.** `a_release_that_is_withdrawn_after_its_download_is_not_installed`, `a_withdrawal_that_the_peer_cannot_store_is_heeded_all_the_same` and
`a_mirror_that_fails_at_first_to_tell_an_update_is_asked_again` in `crates/cli/tests/commands/update_last_look.rs`.

**Cost.** Each such update makes one more short call to the origins. If none answers it waits 3 s, and up to 3 s more for mirrors.

**Independent check.** Updates that had their whole download ended with 11 and left the old version, on an open and a closed release, and after the origin had
restarted. The failing mirror and the peer that cannot store were not tried.
