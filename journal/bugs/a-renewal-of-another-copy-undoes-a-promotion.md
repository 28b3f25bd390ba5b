# Renewing an old copy of a channel undoes a promotion

Found as B75. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**Promises.** H5.

**How it showed.** The daily job renewed its own copy of the channel and uploaded it. Players then took the replaced release for the latest.

**Cause.** `renew` went by the file alone, and renewed even if it could not read the live release.

**Fix.** `renew`, and a `promote` of a channel onto itself, ask the live release's origins, and refuse if one follows a later copy. A live release that cannot be read stops the renewal; `--live-at` says where it is.

If no origin answers, `renew` needs another witness: the channel on a mirror or at `--live-at`, or the note that `promote` leaves beside the key, which names the very file that it wrote. It refuses if any of these is later, and if there is none. A later witness stops it [even if an origin answers](an-origin-that-follows-nothing-lets-renew-undo-a-promotion.md).

**Test.** `an_old_copy_of_a_channel_is_neither_renewed_nor_signed_again`, `a_channel_is_not_renewed_unless_its_live_release_can_be_read`, `an_old_copy_of_a_channel_is_not_renewed_while_the_origins_are_down` and `a_mirror_that_has_the_channel_tells_the_job_whether_its_copy_is_the_latest`.

**Cost.** `renew` takes 8 s while an origin is down. A job that has only the channel's file needs `--live-at`. With every origin down and no witness it exits with 7, unless it has `--origins-down`. The tests of stored channels, which run no origin at that point, now give that option.

**What the first fix left.** If two machines each promote their own copy of a channel, and neither an origin that follows it nor a copy on the web answers, the first machine still renews its old copy. Uploading that puts the replaced release back. Give the job `--live-at`.

**Why it stays.** The first machine has the same files and hears the same silence as on the day before a first launch, when `renew` must work, so no check can tell the two apart.

**With the ledger.** `renew` signs nothing until a sure origin has shown which ledger is the latest, and an origin never goes back to an earlier one. `a_channel_that_another_machine_has_promoted_since_is_not_renewed_while_nothing_answers` was an expected failure, and now passes. The cost is that a channel expires if every origin is down for all of its validity; `renew` exits with 7 from half way on.
