# `get --repair` took the output away and then found no room

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** A patch that did not fit left the player's working output at `OUTPUT.partial`, and exited with 8.

**Cause.** Room was checked before the rename only for a repair of rot.

**Fix.** It is checked for `--repair` too.

**Test.** `an_output_that_has_no_room_to_become_the_patch_stays_in_its_place` in `crates/cli/tests/commands/get_faults.rs`, which fails without the
fix.

**Cost.** None.

**Independent check.** An independent tester reran the first case, and the output kept its name. But a sparse output of the patch's length was still
renamed before the run exited with 8.
What that tester found was mended afterwards.
An independent tester reran the sparse case, and the output kept its name. But on a disk with nothing free a folder was still renamed before the run
exited with 8. After the next fix that folder, of which only a mode was wrong, kept its name.
