# A hotfix of the old game took over a fetched release, and deleted a part

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** After `--fetch-only --parts win`, a plain update to a hotfix deleted `hd` and the download. That happened if the fetched release had no delta, if its channel had the live one's name in another folder, or if it had been rolled back.

**Cause.** Shared objects, a channel's name, or a higher number in one channel each passed for proof that a release mends the fetched one.

**Fix.** An open release with no delta is not known by its objects. Channels are told apart by their ids. An unlocked pre-load outlasts later numbers, as a sealed one does. A release that has merely come next takes no choice that lacks an installed part.

**Test.** `a_hotfix_does_not_take_over_a_fetched_beta_that_has_no_delta`, which failed before. Also `a_hotfix_after_a_rollback_keeps_a_part_that_a_fetch_left_out`, `a_channel_in_another_folder_leaves_a_fetch_alone` and `a_preload_that_was_fetched_again_after_its_unlock_outlasts_a_hotfix`.

**Cost.** A player who fetched fewer parts keeps the others, if the next release has no delta from the fetched one.
