# On Windows, one read-only file left every `update` half done

Found as W10. Severity S2. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, a read-only file that the game had open was not seen to be in use, and other files changed under the game. By reading, Windows
also refuses to rename over such a file.

**Cause.** Users were looked for only by opening for writing, and the commit renamed over the old file.

**Fix.** A file that cannot be opened for writing is tried for reading. The old file is moved away, so nothing is renamed over it. Its mark is cleared for the
deletion only if it has no other name.

**Test.** `a_read_only_file_is_seen_to_be_in_use_and_is_replaced_once_it_is_not` in `crates/cli/tests/commands/updates_on_windows.rs`. Wine cannot show the
refused rename.

**Cost.** None.

**Independent check.** The case that first showed the bug was run again under Wine, and passed.
