# A record that could not be read, or had rotted, left the old version's files in the game

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** Two reads of `.patchswarm/installed` failed, or one bit of it had flipped. The update ended with 0, and a pak of the old version, which the new release did not know, stayed for good.

**Cause.** Only the record knows which paths are the installed version's. There was one copy, and one that could not be read counted as none.

**Fix.** It is kept twice, and each update mends a damaged copy. If neither can be had and the disk gave an error, the run ends with 1. So it does for the note of what was before, and for a rewrite's notes.

**Test.** `a_rotten_record_does_not_leave_the_old_versions_files_in_the_game` in `crates/update/src/install/tests/known_wrong.rs`, and `a_note_that_cannot_be_read_is_not_taken_for_none` in
`crates/cli/tests/commands/update_read_errors.rs`. They were run without the fix, and failed.

**Cost.** One more note, as large as the record. A note on a sector that stays bad stops every update until the player deletes it, as the message says.

**Independent check.** An independent tester found that a copy which an earlier program had left behind was believed, and that making one could take a disk's last room, or keep a half updated game from finishing.
Now the copy must agree with the hash or the body of a damaged record, unless that is wiped or unreadable. A check makes one only with 16 MiB to spare, and an update on a full disk goes without.
The tests are in `crates/update/src/install/tests/record_copy.rs`, and those three failed without the change.
An independent tester reran the first cases, which held. But a copy that an earlier program has left stale is believed once the record rots, a deleted
record is not made good from its copy, and a copy that does not fit leaves its draft in the disk's last room.
All but the deleted record has since been mended.
Another tester found that a record whose first sector was overwritten then left a sound copy unused.
`the_copy_stands_in_for_a_record_whose_first_sector_is_overwritten` shows that this is mended.
An independent tester saw 58 killed updates on a nearly full disk end right, and the copy stand in after a flipped bit, a cut, zeros and, once that
was mended, an overwritten first sector. A stale copy is refused, unless the two releases have different signers.

**The rest.** A deleted record left old files behind, and a stale copy could be believed. The copy now always stands in, since the files' lengths and times show whether it is stale.
With both lost, the release's own list of dropped files is used. The tests are `the_old_versions_files_go_though_the_record_is_lost`,
`with_both_lost_they_go_by_the_releases_list_and_the_players_own_stay` and `a_stale_copy_does_not_call_its_version_ready_whoever_signed_the_next`. See [one state for an install](../one-state-for-an-install.md).
