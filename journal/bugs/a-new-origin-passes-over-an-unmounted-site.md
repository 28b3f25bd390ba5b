# A new origin passes over a site that is not mounted

Found as new. Severity S1. Mended.

**Found by.** An independent check of the changed tests.

**How it showed.** A withdrawal reached only a site and an origin that was then lost. With the site not mounted, a new origin in the studio's folder confirmed the release, and `promote` put it on another site.

**Cause.** `folders.txt` did not tell sites from releases' folders, which studios delete, so every absent folder was passed over. Before ledgers each release had a note of its sites.

**Fix.** The note marks sites. One that is absent, empty or unreadable may hold a withdrawal of any release that has been promoted. A new origin in the studio's folder, `promote` and `vouch` wait for it, and `withdraw` fails until it has written there.
The origin reads the note and the sites each second, so mounting the site or deleting its line ends the wait.

**Test.** `a_release_is_not_promoted_past_a_share_that_may_hold_its_withdrawal`, `a_new_origin_in_the_studios_folder_confirms_no_release_that_a_dead_share_has_withdrawn` and `a_share_that_missed_a_withdrawal_is_no_source_for_a_promotion`
in `crates/cli/tests/commands/dead_shares.rs`.

**Cost.** A site that is deleted for good needs its line deleted too. The note does not say which releases a site had, so it holds up every promoted release.
