# On an open patch, proofs filled disks without limit

Found as K19i. Severity S2. Mended.

**How it showed.** By reading: a new key costs nothing there, and each culprit's proof was kept for good. Once the disk was bounded, an independent check
found that the names in memory were not.

**Cause.** Nothing bounded them.

**Fix.** A peer keeps 65,536 proofs of an open patch on disk. An origin lists only those on its disk, so its log ends there too. Once a peer knows of so many
culprits, it remembers only the newest 1,024 of those that no log lists, with their proofs. They are shut out by whoever catches them. They are not in the
tally that neighbours compare and are not announced, so forgetting one unsettles nothing and no proof goes round for ever.

**Test.** `an_open_patch_keeps_only_so_many_proofs_on_disk` in `crates/runtime/src/driver/proofs/tests.rs`. `an_open_patch_keeps_only_so_many_culprits_in_memory`
and the three tests after it, in `crates/protocol/tests/rules/limits.rs`.

**Cost.** Two promises conflict: beyond that number, expulsions are no longer swarm-wide or lasting, and their proofs may be lost. On an open patch a culprit
can return under a new key anyway.

**Independent check.** Real peers that were handed 70,000 proofs against throwaway keys, in two minutes, stayed at about 100 MiB or less. In both runs that followed it up, a polluter that two peers then caught was still
linked to the origin twelve intervals later, left no proof on any disk, and was let in again by a seeder that restarted.
