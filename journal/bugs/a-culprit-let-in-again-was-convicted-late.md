# A culprit that had been let in again got two more intervals when it injected again

Found as J14. Severity S3. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** After a suspension had lapsed for want of its proof, the culprit's next bad block convicted it two intervals after the key, beside an honest holder.

**Cause.** A witness rested its accusation, and a forwarder refused it, whenever a log listed the signer, even if the proof had been sought in vain.

**Fix.** Both do so only while they shut the signer out.

**Test.** `a_culprit_that_was_let_in_again_is_convicted_as_quickly` and `a_forwarder_takes_up_a_case_against_a_culprit_that_it_has_let_in_again` in `crates/protocol/tests/rules/accusations.rs`.

**Cost.** None.
