# A delta from a played copy that has no record takes saves from their place

Found as new. Severity S1. Mended.

**Found by.** [An independent attack](../attacking-the-yes.md) on real processes.

**How it showed.** The studio gave `--from` a folder that `update` had never touched, and in which a tester had saved a game. A player with no record had `saves/slot1.sav` moved to `set-aside`, with exit 0.
A player with a record kept the save, but a file with the very bytes of the tester's was deleted.

**Cause.** Nothing tells such a folder from a build, so the save is a file of the old version that the release drops. To the player's side, another save at that path is just like a dropped pak that was modded.

**Fix.** For a player with a record, that record decides. A file at a dropped path that it does not list stays, whatever its bytes. If the game's files differ from the record, the record may be stale, and such a file with a known
version's bytes is set aside. It is never deleted.

If the `--from` folder holds every file of the last release, which `--keys` gives, it is a copy of that. `release` leaves its other files out, and says so.
Otherwise the index marks those paths as unproven, and no player's file there is deleted, unless the new build has the same bytes elsewhere.

`release` also stops and asks if an unproven file that it would drop shows a sign of play: a save's usual name or folder, or a time five minutes later than that of every file that stays.
It names the files, and `--exclude` or `--force` settles it.

A save that shows no sign [stays with the player](a-played-copy-moves-a-players-save.md) all the same.

**Test.** `a_file_that_the_record_never_listed_stays_though_a_testers_copy_had_the_same`, `the_last_release_tells_a_testers_save_from_the_game`, `a_file_that_no_release_is_known_to_have_had_is_never_deleted`, `it_is_set_aside_and_not_deleted_if_the_record_may_be_stale`
and `a_played_copy_with_no_record_is_asked_about_if_a_dropped_file_has_a_saves_name_or_came_late`, which fail without the fix.

**Cost.** An old pak that a player copies back into a sound install now counts as the player's own, for `verify` too. A studio's first release with patchswarm frees no disk by the files that it drops, since they are set aside.
That release needs `--force` if it drops a file of the game's that shows one of the signs.
