# After an upgrade, the unfinished parts of a download are set aside and fetched again

Found as new. Severity S2. No fix is possible.

**Family.** Nuisances.

**Found by.** An independent tester of the operator's tools.

**Promises.** X16.

**How it showed.** A `get` of 128 MiB was stopped halfway under version 1. The new program fetched 96 MB, not 52, and left 42 MiB in `OUTPUT.set-aside`. On a disk of 140 MiB it
ended with 8.

**Cause.** Version 1 noted a download and the repair of a saved output in the same way, and left no mark beside either.

**Fix.** None. Coded blocks and a player's edits both fail the hash, and nothing on the disk says which of the two this partial holds. To overwrite them unkept
would lose [a player's work](get-deleted-saves-after-a-repair.md) in the second case. Decoded generations do carry over.
To rename the partial aside would need more room, not less: it has the patch's whole length reserved, and the new download would reserve that again.

**Test.** The expected failure below, in `crates/cli/tests/commands/shared_and_old_files.rs`.

**Cost.** None.

**Still open.** If a program of version 1 began a `get`, its unfinished generations, up to 2 GiB, are copied to `OUTPUT.set-aside` and fetched again, and without room
for that it ends with 8. `--repair` copies nothing. The expected failure is `a_download_that_a_program_of_version_1_began_needs_no_more_room`.
