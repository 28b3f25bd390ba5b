# Rot that a server found at its start was mended, but not reported

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A stopped seeder's copy rotted. At its start it mended that, with no `damaged` event, no warning in `/health` and a count of 0, so
nobody was told to replace the disk.

**Cause.** A patch of up to 256 MiB is hashed before the node starts, and only what the node found was reported.

**Fix.** The damage that is found then is reported and counted too, unless a repair was asked for or is unfinished.

**Test.** `rot_that_a_server_finds_at_its_start_is_reported` in `crates/cli/tests/commands/damage.rs`.

**Cost.** None.

**Independent check.** The first tester's script passes, also when a second tester ran it on a later build.
