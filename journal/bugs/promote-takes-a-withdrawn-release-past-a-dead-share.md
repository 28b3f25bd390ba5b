# A withdrawal on a share that is out of reach is missed

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** A release was withdrawn on a site's share, with a copy of the key that lay apart. The share then died or was unmounted. `promote` to another channel exited with 0, and an origin that was started from the studio's folder said yes. Players installed the release in both cases.

**Cause.** Every command passed over a copy that was out of reach, so that [a rollback could go on](a-dead-staging-share-blocks-the-live-rollback.md).

**Fix.** `Standing` says which copies were not read. `promote` then asks the origins, since a withdrawal succeeds only once they all have it. Without a yes it exits with 7, unless the channel serves that release already. A new origin waits for `vouch`. One that has read every copy notes that, so a restart needs none of them.

**Test.** `a_release_is_not_promoted_past_a_share_that_may_hold_its_withdrawal` and `nor_does_a_new_origin_in_the_studios_folder_confirm_it`. `an_origin_that_has_read_the_share_stands_in_for_it_after_a_restart` guards plain use.

**Cost.** After a site is deleted or moved, its line must be taken out of `copies.txt` before a release that no origin serves is promoted elsewhere. A rollback past a dead share waits some seconds for an origin that is down.
