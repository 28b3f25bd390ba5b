# A saved `get` failed for the sake of a proof

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to expulsion.

**How it showed.** The output was right, and the state folder held a proof that no origin had listed. With its `--listen` port taken, `get` exited with 7, and did not say `saved`.

**Cause.** It starts a peer only to hand the proof over, and passed that peer's failure on.

**Fix.** If that peer cannot open its port, `get` warns and ends as saved. The proof waits for the next run.

**Test.** `a_saved_get_that_holds_a_proof_needs_no_port`.

**Cost.** None.
