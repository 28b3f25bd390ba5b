# On an open patch, proofs filled disks without limit

Found as K19i. Severity S2. Mended.

**How it showed.** By reading: a new key costs nothing there, and each culprit's proof was kept for good.

**Cause.** Nothing bounded them.

**Fix.** A peer keeps 65,536 proofs of an open patch on disk. Later culprits are still shut out by whoever catches them, and up to 16,384 proofs are held in
memory. An origin lists only those on its disk, so its log ends there too.

**Test.** `an_open_patch_keeps_only_so_many_proofs_on_disk` in `crates/runtime/src/driver/proofs/tests.rs`.

**Cost.** Two promises conflict: beyond that number, expulsions are no longer swarm-wide or lasting, and their proofs may be lost. On an open patch a culprit
can return under a new key anyway. Each culprit's name still takes 32 bytes and more of memory until a restart.
