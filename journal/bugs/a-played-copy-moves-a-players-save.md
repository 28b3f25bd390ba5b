# A played copy with no sign of play moves a player's save

Found as B2. Severity S1. Mended.

**Found by.** An independent test of the known bugs, on real processes.

**How it showed.** `--from` was a tester's copy with a saved world, which had no usual name and no late time. A player with no record had a world at that path set aside.

**Cause.** The player's side took any file at a dropped path for the game's, even where no release was known to have had that path.

**Fix.** At such a path, a file that shares no piece with the old build's stays, and is reported as `left`. The same file, or a damaged form of it, is still set aside. So is one in a folder where the new version has a file.
The studio cannot tell a save from a dropped file, so a refusal there would have stopped every first release that drops anything.

**Test.** `a_players_world_stays_though_the_old_build_was_a_played_copy_with_no_sign`, and `a_players_save_stays_though_the_old_build_was_a_testers_copy_with_no_record`, which was the expected failure. `a_damaged_pak_of_an_old_build_with_no_record_is_not_taken_for_a_save` guards the other side.

**Cost.** A dropped file that a player with no record has modded throughout stays in the game, if its version was never released with patchswarm. A file of one piece counts as that after any change.
