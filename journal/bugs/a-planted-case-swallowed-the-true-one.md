# A colluder could keep a witness from every holder, by giving a forwarder the case first

Found as J9. Severity S2. Mended.

**Found by.** The independent review of checks, proofs and expulsion.

**How it showed.** A colluder gave a forwarder a bad block of the injector's with one hop left. The true witness, two forwarders from a holder, had convicted nobody after 40 intervals.

**Cause.** A forwarder that had the case told the witness that it needed no block, and kept the hops that the first accuser had given it.

**Fix.** An `Inquiry` says how many hops its accusation has left, and a forwarder goes on with one fewer than the most that it has heard. Hops still fall at every step, so a ring of forwarders lets a case die.

**Test.** `a_case_planted_with_one_hop_does_not_swallow_the_true_one` and `a_ring_of_forwarders_does_not_keep_a_case_alive` in `crates/protocol/tests/rules/accusations.rs`.

**Cost.** Protocol: one more byte in an `Inquiry`.

**Independent check.** Sixteen cases of other signers, planted with one hop, still pushed the true one out of a forwarder. The case with the fewest hops left now makes way, so a planted one must have
hops enough to convict its own signer: `cases_planted_with_one_hop_do_not_push_out_a_true_one`.
