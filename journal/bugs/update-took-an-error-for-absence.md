# One failed `stat` made `update` overwrite a mod, and exit with 0

Found as F4. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** With EIO from one `statx`, a mod was not set aside but replaced. With one on `set-aside/1`, that shelf was used again. One failed `read` made
a mod of an intact pak.

**Cause.** `exists`, `is_dir` and their like turn any error into "not there".

**Fix.** Every look goes through `install/reading.rs`, where only `NotFound` means absent and any other error ends the run. No rename into the game or onto a
shelf replaces anything. A read counts as a bad sector only if the disk's own error comes twice.

**Test.** `no_failed_look_at_a_folder_loses_a_mod_or_one_that_was_set_aside_earlier` and `one_failed_read_does_not_make_a_mod_of_a_pak` in
`crates/cli/tests/commands/update_faults.rs`.

**Cost.** None.
