# A generation was refetched while a mirror's copy of it was being written

Found as J6, L7. Severity S2. Mended.

**Found by.** The independent reviews of checks, proofs and expulsion; and of liveness.

**How it showed.** A block was written over the imported bytes and never judged. With a slower disk the generation was counted twice, and the player
tried for ever to save a patch that was one short.

**Cause.** The refetch stopped at a whole generation, but not at one that was being imported.

**Fix.** It asks only for a generation that is lacking.

**Test.** `a_failed_generation_is_not_refetched_while_it_is_being_imported` in `crates/protocol/tests/rules/imports.rs`.

**Cost.** None.
