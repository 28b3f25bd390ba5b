# On a disk without modes, every `get --repair` took a sound folder away

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** On exFAT every file reads as executable. Each `get --repair` renamed a sound folder to `OUTPUT.partial` to hash it again, and on a
full card left it there with exit 8. After a first fix it exited with 0 though a bit stayed wrong, if the file was immutable, had other names and no room
for a copy, or was reached through a link. And it changed bits in another user's folder.

**Cause.** [The fix for wrong bits](a-stale-executable-bit-stayed.md) made a whole repair of any. And the room that was checked before the rename was
less than was reserved after it. The first fix took every refusal for a disk without modes, and came before the checks of the link and the owner.

**Fix.** Bits are mended in place, and a file with other names is replaced by a copy there. If a bit is wrong, an empty trial file shows whether the disk
keeps modes. If it keeps none, no file is touched. Otherwise a link or another user's folder is refused with 5, and a bit that cannot be mended is an error,
before any rename. A repair that was interrupted checks the same before its save. The check for room asks for what will be reserved.

**Test.** `a_sound_folder_keeps_its_name_while_a_repair_mends_its_modes` in `crates/cli/tests/commands/folders.rs`, which fails without the first fix. The five tests
in `crates/cli/tests/commands/modes.rs` were run without the second, and each failed.

**Cost.** A repair that changes a bit hashes the folder twice. A bit that cannot be mended keeps `--repair` from mending the bytes beside it too, until the file that the error names
is made writable. A kill can leave the trial file, `patchswarm-*.trial`, or an unfinished copy, `patchswarm-*.new`, in the folder; either may be deleted.
Where no trial file can be
made and every listed file is executable, as on a full or read-only exFAT, the disk is taken to keep no modes: bits are still taken off if that is possible,
and it is no error if it is not.

**Independent check.** The scripts that first showed each case were run again, on a real exFAT too, and pass. An independent tester who attacked the second fix found
the bytes that wait for a bit, and the unfinished copy, which are named above.
An independent tester ran 54 cases as an ordinary user and 27 on exFAT, and no refusal for a bit renamed the folder. One bit that cannot be mended now
also keeps a damaged file beside it from being repaired, and a kill during the copy of a linked file left its draft in the folder.
An independent tester reran the bit that cannot be mended: the repair still ends with 5, and leaves the damaged pak.
