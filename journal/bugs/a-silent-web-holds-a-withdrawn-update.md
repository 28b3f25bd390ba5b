# A silent web server held a withdrawn or superseded update for 170 s

Found as new. Severity S3. Mended.

**Found by.** An independent test of the swarm's promises.

**How it showed.** The channel's web server fell silent in mid-download. An origin then told of a withdrawal, and exit 11 came 170 s later. After a hotfix the update said nothing for as long.

**Cause.** To find the next release, it fetched the channel and then a manifest, for up to 90 s each and with no report. It did so even if it knew of no other release.

**Fix.** A look for news of the channel ends after 8 s, and fetches a manifest only for another release. A release that is known to be live is waited for as before, but after 8 s the update reports `unconfirmed` and says why.

**Test.** `a_silent_web_server_does_not_hold_an_update_whose_release_is_withdrawn` and `an_update_says_that_a_silent_web_server_keeps_the_next_release_from_it`. Both were seen to fail without the fix. The script says mended.

**Cost.** If the web takes over 8 s to give the channel, an update whose release is withdrawn exits with 11, and only the next run goes on to the rollback.
