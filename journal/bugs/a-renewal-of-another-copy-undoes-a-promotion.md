# Renewing an old copy of a channel undoes a promotion

Found as B75. Severity S1. Partly mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** The daily job renewed its own copy of the channel and uploaded it. Players then took the replaced release for the latest.

**Cause.** `renew` went by the file alone, and renewed even if it could not read the live release.

**Fix.** `renew`, and a `promote` of a channel onto itself, ask the live release's origins, and refuse if one follows a later copy. A live release that cannot be read stops the renewal; `--live-at` says where it is.

If no origin answers, `renew` says so and goes on, or an outage of the origins would let the channel expire. Players are then protected by the origins' own answers, which carry the latest channel.

**Test.** `an_old_copy_of_a_channel_is_neither_renewed_nor_signed_again` and `a_channel_is_not_renewed_unless_its_live_release_can_be_read`.

**Cost.** `renew` takes 8 s while an origin is down. A job that has only the channel's file needs `--live-at`.

**Still open.** If no origin answers, `renew` cannot tell that its copy of a channel is out of date, and renews it with only a warning. Uploading that copy puts the replaced release back in the channel on the web.
The expected failure is `an_old_copy_of_a_channel_is_not_renewed_while_the_origins_are_down`.
