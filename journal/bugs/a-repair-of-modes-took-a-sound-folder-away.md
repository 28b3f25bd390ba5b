# On a disk without modes, every `get --repair` took a sound folder away

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** On exFAT every file reads as executable. Each `get --repair` renamed a sound folder to `OUTPUT.partial` to hash it again, and on a
full card left it there with exit 8.

**Cause.** [The fix for wrong bits](a-stale-executable-bit-stayed.md) made a whole repair of any. And the room that was checked before the rename was
less than was reserved after it.

**Fix.** Bits are mended in place. Only a file with other names, which such disks do not have, makes a repair. The check for room asks for what will
be reserved.

**Test.** `a_sound_folder_keeps_its_name_while_a_repair_mends_its_modes` in `crates/cli/tests/commands/folders.rs`, which fails without the fix.

**Cost.** A repair that changes a bit hashes the folder twice.
