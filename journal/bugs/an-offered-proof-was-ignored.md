# A peer ignored the offer of a proof that it had asked for, and then let the culprit back in

Found as J10, K7. Severity S2. Mended.

**Found by.** The independent reviews of checks, proofs and expulsion; and of what the documents admitted.

**How it showed.** A player asked its only honest neighbour for a proof before that neighbour had heard of the culprit. The neighbour then got the
proof and offered it. The player never fetched it, and the suspension lapsed.

**Cause.** The neighbour had answered nothing, so the asker still counted the request as owed, and dropped the offer as a repeat.

**Fix.** The neighbour now answers that request with the proof itself. An offer that overtakes a refusal is remembered until the refusal comes. A
refusal moves the request to the next neighbour at once, and one that stays silent for six intervals is asked again.

**Test.** `a_neighbour_that_was_asked_before_it_had_heard_of_the_culprit_hands_the_proof_on` and
`an_offer_counts_though_it_overtakes_the_refusal_that_was_sent_before_it` in `crates/protocol/tests/rules/owed_proofs.rs`.

**Cost.** None.

**Independent check.** The four tests that first showed the bug, controls included, pass. Reading the new paths found no further case.
