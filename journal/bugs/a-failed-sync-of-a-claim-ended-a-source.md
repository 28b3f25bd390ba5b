# One failed sync made a seeder call its own file the wrong one

Found as new. Severity S2. Mended.

**Found by.** A developer, while [failing each system call](../each-call.md) of a repair.

**How it showed.** The sync of the state folder failed as a repair began. The seeder exited with 5, saying that its file does not match. Nothing was lost, and the next
start repaired it.

**Cause.** The claim had replaced the record, but counted as not made. The next try looked there for the fingerprint, found a claim, and took that for an edit.

**Fix.** The fingerprint stays in memory until a claim has succeeded.

**Test.** `a_seeder_goes_on_with_its_repair_after_a_failed_sync_of_its_state_folder` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** None.

**Independent check.** An independent tester failed the first, the second, the third and all three of a thread's syncs of the state folder. The seeder stayed up and
repaired its file, 4 of 4.
