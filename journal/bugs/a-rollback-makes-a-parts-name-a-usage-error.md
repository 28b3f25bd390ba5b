# After a rollback, a chosen part's name ended updates with 2

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A game whose only part was rolled back refused every hotfix. A fetch that was rolled back in mid-download refused its own `--parts`.

**Cause.** The guard against losing every part did not ask whether the game had any. Only the names in the game's own choice were known not to be slips.

**Fix.** The guard asks that, and the install remembers each name that a release has accepted.

**Test.** `a_game_whose_only_part_was_rolled_back_takes_hotfixes` and `a_name_that_was_right_for_a_release_is_no_mistake_after_its_rollback`. Both failed before.

**Cost.** None.
