# A suspect with no hops left could be sent again without end

Found as J8. Severity S2. Mended.

**How it showed.** One neighbour sent 20,000 copies of a whole block. Each was verified, and none cost its sender anything.

**Cause.** A suspect against a new signer was free. With no hops left it opened no case, so the signer stayed new.

**Fix.** It is free only if it is judged or opens a case. A peer that could do neither no longer asks for the block, so an honest forwarder is not charged for one.

**Test.** `repeating_a_suspect_with_no_hops_left_costs_the_link_too` in `crates/protocol/tests/rules/accusations.rs`.

**Cost.** Protocol: an `Inquiry` carries `hops_left`, which is one more byte.

**Independent check.** The code was read for variants of the attack, and none was found. No new case was run.
