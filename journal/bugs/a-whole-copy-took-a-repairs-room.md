# A repair took the game away and then had no room to copy a whole file

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** One byte of 30 MiB rotted, on a disk with 20 MiB free. `get` exited with 8, and the output stayed at `OUTPUT.partial`.

**Cause.** The room was checked for the damaged generations, but a file up to 32 MiB was copied whole.

**Fix.** A file is copied whole only while there is room to spare, and otherwise only its damaged part.

**Test.** `rot_is_repaired_on_a_disk_with_room_for_the_damaged_part_but_not_for_the_file` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** None.
