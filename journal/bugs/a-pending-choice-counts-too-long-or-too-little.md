# A pending choice of parts counted too long, or too little

Found as new. Severity S2. Mended.

**Found by.** An independent test of [the rule for choices](a-rollback-deletes-a-part-that-only-a-fetch-left-out.md), which brought all but the last.

**How it showed.** A part that lacked room after a hotfix blocked plain updates. A pre-load left out a part that was still being added. Resuming an update forgot a pre-load's new part. A withdrawal revived a choice that the player had overruled. A copy with no record got every part after a rollback. A rolled back release's choice deleted a part at the old game's next hotfix. Parts that lacked room after the wait for a key stayed chosen.

**Cause.** Each asked only about the game's own choice, or only about one release's.

**Fix.** A refusal ends that choice for every release that it counts for. A choice for the installed release counts in every channel, and to repeat it is no new choice. A withdrawal also ends what the update had overruled. The first choice for a copy counts at once if it takes no part away. So does a stopped update's, for a later release with no delta from its own.

**Test.** `a_hotfix_of_the_old_game_loses_no_part_by_a_stopped_update`, `parts_that_lack_room_after_the_wait_for_a_key_are_no_longer_chosen`, `a_part_that_lacks_room_after_a_hotfix_is_no_longer_chosen`, `resuming_an_update_leaves_a_later_fetch_its_new_part`, `a_withdrawal_revives_no_choice_that_the_player_has_overruled`, `the_first_choice_for_a_copy_outlasts_a_rollback_unless_it_takes_a_part_away` and `a_preload_by_another_channel_has_a_part_that_is_still_being_added`.

**Cost.** None.
