# One read error at a start deleted an origin's only proof

Found as J1. Severity S1. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** With one EIO injected into a restarting origin, the proof of a listed culprit was gone.

**Cause.** A proof that could not be read counted as one that does not hold.

**Fix.** The read is tried three times. A file is deleted only if it was read and does not verify.

**Test.** `a_proof_that_cannot_be_read_is_not_deleted_but_a_rotten_one_is` in `crates/runtime/src/driver/proofs/tests.rs`.

**Cost.** None.

**Independent check.** The proofs' own files are safe, but [their journal was not](read-errors-spoiled-a-state-folder.md). That is mended.
