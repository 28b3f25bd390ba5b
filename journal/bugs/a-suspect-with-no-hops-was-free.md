# A suspect with no hops left could be sent again without end

Found as J8. Severity S2. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** One neighbour sent 20,000 copies of a whole block. Each was verified, and none cost its sender anything.

**Cause.** A suspect against a new signer was free. With no hops left it opened no case, so the signer stayed new.

**Fix.** It is free only if it is judged or opens a case. A peer that could do neither no longer asks for the block, so an honest forwarder is not charged for one.

**Test.** `repeating_a_suspect_with_no_hops_left_costs_the_link_too` in `crates/protocol/tests/rules/accusations.rs`.

**Cost.** Protocol: an `Inquiry` carries `hops_left`, which is one more byte.

**Independent check.** Two variants were still free without end: going round 17 signers at a forwarder that keeps 16 cases, and repeating to a holder a good block that fails under a rotten page.
Suspects that convict nobody now run up a debt for their sender (`justice/suspects.rs`). At 32 a forwarder asks it for no more, and at 192 they cost their length. See `so_does_going_round_more_cases_than_a_forwarder_keeps`
and `so_does_repeating_a_good_block_to_a_holder_with_a_rotten_page`. A witness whose forwarder reaches no holder can then pass on eight blocks in an interval.

**Independent check.** Of the debt: in two real launches beside `frame`, `flood` and `nag`, no honest peer was convicted, and all ten polluters were. An origin was in reach, so chains of forwarders were not tried.
