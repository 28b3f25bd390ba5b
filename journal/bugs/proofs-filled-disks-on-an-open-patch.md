# On an open patch, proofs filled disks without limit

Found as K19i. Severity S2. Partly mended.

**How it showed.** By reading: a new key costs nothing there, and each culprit's proof was kept for good.

**Cause.** Nothing bounded them.

**Fix.** A peer keeps 65,536 proofs of an open patch on disk. Later culprits are still shut out by whoever catches them, and up to 16,384 proofs are held in
memory. An origin lists only those on its disk, so its log ends there too.

**Test.** `an_open_patch_keeps_only_so_many_proofs_on_disk` in `crates/runtime/src/driver/proofs/tests.rs`.

**Cost.** Two promises conflict: beyond that number, expulsions are no longer swarm-wide or lasting, and their proofs may be lost. On an open patch a culprit
can return under a new key anyway.

**Independent check.** The disk is bounded, and the names in memory are not. Forgetting some would let them back in and unsettle the tallies that neighbours
compare, so that was not tried.

**Still open.** On an open patch, each culprit that a peer catches takes some tens of bytes of its memory until it restarts, and nothing limits their number.
The expected failure is `an_open_patch_keeps_only_so_many_culprits_in_memory`.
