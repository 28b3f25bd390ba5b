# `patchswarm_free` returned while the job still held its folders

Found as O14. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** If a sync took over a second, the next job ended with code 6.

**Cause.** A peer's end abandoned a save that held both locks.

**Fix.** A peer ends only once nothing uses its state folder. A program that has given the peer its signals, and so is about to exit, skips that.

**Test.** `a_peer_that_is_stopped_during_a_slow_sync_has_let_go_of_its_files` in `crates/cli/tests/commands/launcher.rs`.

**Cost.** In a launcher, and in `update`, stopping takes as long as a sync that is under way.

**Independent check.** The script that first showed it, with the C library and a slow disk, now passes.
