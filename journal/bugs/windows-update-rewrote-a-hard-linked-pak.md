# On Windows, `update` rewrote a pak in place and so changed its hard-linked backup

Found as W2, K19a. Severity S1. Mended.

**Found by.** The independent reviews of the Windows build; and of what the documents admitted.

**How it showed.** Under Wine, with no options, the backup outside the install changed with the pak.

**Cause.** Hard links were not counted there.

**Fix.** They are, through a handle that asks for no access.

**Test.** `a_pak_with_a_hard_linked_backup_is_not_rewritten_in_place` in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** Such a pak needs room for a copy, as on Linux.

**Independent check.** Under Wine, a link that was made during the download and one inside the install both kept the old bytes.
