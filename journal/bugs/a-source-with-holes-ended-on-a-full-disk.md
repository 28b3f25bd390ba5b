# A seeder whose file has holes ended over rot on a full disk

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes to files.

**How it showed.** A patch with a run of zeros was copied with holes, and rotted elsewhere. With the disk full, `seed` exited with 8 at every start.

**Cause.** A repair first reserves room for the whole file, and ended if there was none for the holes.

**Fix.** A file that has its length does without. A write that finds no room waits, as any other does. With `--repair`, too little room is still an error.

**Test.** `a_seeder_whose_file_has_holes_starts_with_rot_on_a_full_disk` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** None.

**Independent check.** An independent tester ran the first case again, with files and folders on tmpfs and ext4. The seeder stayed up at all 16 starts.
