# On a disk without modes, every `get --repair` took a sound folder away

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the fixes.

**How it showed.** On exFAT every file reads as executable. Each `get --repair` renamed a sound folder to `OUTPUT.partial` to hash it again, and on a
full card left it there with exit 8.

**Cause.** [The fix for wrong bits](a-stale-executable-bit-stayed.md) made a whole repair of any. And the room that was checked before the rename was
less than was reserved after it.

**Fix.** Bits are mended in place. Only a file with other names, which such disks do not have, makes a repair. The check for room asks for what will
be reserved.

**Test.** `a_sound_folder_keeps_its_name_while_a_repair_mends_its_modes` in `crates/cli/tests/commands/folders.rs`, which fails without the fix.

**Cost.** A repair that changes a bit hashes the folder twice.

**Still open.** `get --repair` exits with 0 though an executable bit is still wrong, if the file is immutable, or has other names and there is no room for a copy. Left to try: learn whether the disk
has modes, as `update` does, and then fail. The expected failure is `a_repair_that_cannot_mend_a_mode_says_so`.
