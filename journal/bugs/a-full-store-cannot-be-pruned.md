# A full store cannot be pruned

Found as new. Severity S3. Open.

**Family.** Servers.

**Found by.** The independent test of the store.

**Promises.** None.

**How it showed.** On a store whose disk was full, `prune` exited with 8, in 3 of 3 runs. It is the only safe way to make room there.

**Cause.** By reading, `prune` must write the ledger before it deletes anything, so that no other job can promote what it deletes.

**Fix.** None yet. Left to try: keep a file in reserve, which `prune` deletes first.

**Test.** The expected failure below first prunes the same store on a disk with room. Where it cannot mount a small disk, it says SKIPPED.

**Cost.** None.

**Still open.** `prune` exits with 8 on a store whose disk is full, so a little room must first be made some other way.
The expected failure is `a_store_on_a_full_disk_is_pruned`, in `crates/cli/tests/commands/pruning.rs`.
