# On Windows, `update` flushed no folder

Found as W6. Severity S1. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, a power cut undid the ready record, and spoiled a rewrite that should have finished offline.

**Cause.** The updater's own `sync_folder` did nothing there.

**Fix.** It uses the runtime's. A resumed rewrite also syncs its folder before it trusts its position, since the run that wrote that may have died first.

**Test.** `folders_and_unchanged_files_are_flushed` in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** A flush for each folder.

**Independent check.** Under Wine, an update that dropped, added and set aside files flushed each of the game's folders that it changed, and each on the way to what it set aside.
