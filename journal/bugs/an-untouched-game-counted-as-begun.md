# An update that had failed just before its first change later installed a withdrawn release

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update met a full disk, or was killed, after it had marked the game as not ready and before its first rename. The release was withdrawn. The same
command then replaced the whole old game by it, and exited with 0. In another case it gave 11, but the untouched game stayed marked as not ready.

**Cause.** An update that has begun must finish, and the record alone said whether it had. But the record has to be written before the first change.

**Fix.** Before that record, the update notes the one that it replaces, and what is at each path that it will change. A later run counts it as begun only on signs of its own work there: a
file that is nearer to the release and is not the old version's, or an old file that has reached the updater's folder. The note is deleted before those signs are cleared away. Otherwise the old
record is put back, and a withdrawal counts again. If one of those files is simply gone, the player or a power cut has taken it; nothing of the release is there, so it is kept out all the same, and the old
version is on record as not ready. A journal whose paks are all still in their places is dropped if the release is withdrawn, or if the run is for another.

**Test.** `a_withdrawal_keeps_a_release_out_wherever_a_crash_has_left_the_game_untouched` in `crates/update/src/install/tests/crashes.rs`, and
`the_next_release_does_not_carry_out_a_rewrite_that_had_not_begun` and `a_players_edit_does_not_let_a_withdrawn_release_into_an_untouched_game` in `untouched.rs` beside it.
There too are `a_file_that_the_player_deletes_does_not_let_a_withdrawn_release_in` and `nor_does_one_that_is_added_or_reset_or_given_another_mode`, which were run without the last fix, and failed.
`after_any_crash_a_withdrawn_release_is_finished_or_kept_out_altogether` in `crashes.rs` shows that no mix is called ready.

**Cost.** One more synced note, as large as the record. The game stays marked until the next run for that release, or until another release is installed. A later
release that has a delta only from the dropped one fetches more. If the only file that an update had placed is then edited in every piece that it changed, the game counts as the old
one with an edited file.
A player who puts the release's own new file in its place has begun the update. On a disk whose renames a power cut can tear, a withdrawal may leave the old game to be repaired, where the update would have been finished.
The note has changed its format, so an update that an earlier program left in that moment counts as begun.

**Independent check.** An independent tester killed an update, or failed a call, at 312 points from the note on and then withdrew the release: all 88 untouched games
stayed old and ready, and the others ended whole. But the withdrawn release still replaced an untouched game if the next run was for a later release and found the
journal, or if a listed file that the release changes had been edited in between (each 3 of 3).
Both were mended after that check, and the developer ran those cases again: the old game stayed whole.
A second tester then killed an update at 63 points, edited its settings and withdrew it: all 42 untouched games stayed old, the other 21 ended whole, and a later release installed over a copy of each. But an edited file that was reset to its default in between still let the withdrawn release in (3 of 3).
That was mended after the check.
An independent tester interrupted 483 updates and then withdrew the release, restored a backup or installed another: no withdrawn release got into an
untouched game. But one did if the player had made a folder that it also lists, or if the older program had written the note; a read error in the
placed files made a mixed game ready as the old version; and a dropped folder that was made again stayed, or caused exit 5 once.
The note of that older program, which was never released, is still not read. The rest has since been mended: [the folder](a-folder-of-saves-let-a-withdrawn-release-in.md),
[the read error](a-read-error-made-a-mixed-game-ready.md) and [the dropped folder](a-remade-folder-was-not-surveyed.md).
