# A delta from a played copy that has no record takes saves from their place

Found as new. Severity S1. Open.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** The studio gave `--from` a folder that `update` had never touched, and in which a tester had saved a game. A player with no record had `saves/slot1.sav` moved to `set-aside`, with exit 0.
A player with a record kept the save, but a file with the very bytes of the tester's was deleted.

**Cause.** Nothing tells such a folder from a build, so the save is a file of the old version that the release drops. To the player's side, another save at that path is just like a dropped pak that was modded.

**Fix.** None. Leaving every such file alone was tried. A modded pak that the release drops then stays in the game, which `edited_files_and_the_players_own_at_a_new_path_are_set_aside` forbids.

**Cost.** None.

**Still open.** If `--from` is a played copy that `update` has never touched, its saves count as dropped files. Players with no record have theirs set aside, and a file with the tester's very bytes is deleted. Read the `drops` lines of `release`, and use a clean build or `--exclude`.
The expected failure is `a_players_save_stays_though_the_old_build_was_a_testers_copy_with_no_record`.
