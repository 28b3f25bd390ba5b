# Two overlapping `publish` or `release` commands overwrote each other's secret keys

Found as F11. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** Both exited with 0, and the first to end had lost its `publisher.key`.

**Cause.** The names were checked at the start, and written minutes later by a rename that replaces.

**Fix.** `--out` is locked before the check and until the manifest is written, and the renames replace nothing.

**Test.** `two_commands_do_not_write_their_keys_to_one_folder` in `crates/cli/tests/commands/secrets.rs`.

**Cost.** None.

**Independent check.** The change was read, and its tests of the commands fail on the unmended program. Nothing more was found.
