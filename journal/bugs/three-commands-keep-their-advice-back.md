# `promote` and `unlock` leave out what the studio must do

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of the studio's commands.

**How it showed.** Nothing said that an `--out` with its keys lay inside the channel's folder. A lost channel that was made again with a later release's key got a new renewal key, and the daily `renew` exited with 4. `unlock` under an expired channel advised `vouch`, which does not help.

**Cause.** No line or message covered these.

**Fix.** `promote` warns of the first, and says to give the job the key. It refuses neither: only the studio knows what it uploads, and the lost channel's renewal key may have been retired. `unlock` names `renew`.

**Test.** `promote_says_if_the_publishers_key_lies_in_the_channels_folder`, `a_site_that_was_lost_is_made_again_with_no_origin` and `unlock_on_an_expired_channel_says_to_renew_it`.

**Cost.** None.
