# A proof that rotted was not fetched again until a restart

Found as J11. Severity S3. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** Twenty intervals after a seeder had asked for it, the origin still had no valid proof, though another seeder did.

**Cause.** The driver sent nothing, and did not tell the node.

**Fix.** It gives the node `Input::ProofLost`. The culprit stays shut out as if suspended, and the proof is wanted again.

**Test.** `a_proof_that_is_found_rotten_when_it_is_asked_for_is_fetched_again` in `crates/cli/tests/commands/kept_proofs.rs`. It hung once on a crowded machine, and the cause was not found.
The asker had not got the proof and never linked to the holder, so either the holder had gone or `suspended` was never told. In about 1,770 further runs, with paused processes, slow syncs or two crowded cores, it never hung.
The test now watches the holder too, which tells those two apart.

**Cost.** None on the wire.

**Independent check.** On the unmended program the test was still waiting for the proof after 100 seconds.
