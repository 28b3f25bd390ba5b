# A panic in any parser of the relay ended the process

Found as A7. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** Three bugs in libraries were each a remote abort.

**Cause.** Our panic hook spared only QUIC's state machine.

**Fix.** Patch 15 lets a future be expendable. Both ends of a relay's connection are, and so is the thread for port mapping. Links, the pacer and the handler of datagrams are not, since they hold keys, nonces and QUIC's locks.

**Test.** Those parsers [have been replaced](../links-without-iroh.md). `no_mutated_request_proof_or_frame_makes_a_relay_panic`, `no_mutated_answer_or_frame_makes_a_relays_client_panic` and `no_mutated_answer_by_pcp_or_nat_pmp_causes_a_panic` guard ours.

**Cost.** None.
