# A proof that held under only one release got its messengers banned

Found as new. Severity S2. Mended.

**Found by.** A test of servers that follow a channel, on real processes.

**How it showed.** A proof verified at a peer that led with one release, and failed at one that led with the next. A culprit could have made such a proof against itself, and each honest peer that passed it on would have been banned as a forger.

**Cause.** A ticket that does not name its release was checked against the verifier's lead.

**Fix.** In a game's swarm such a ticket holds in no proof, excerpt, suspect, answer or report. Peers already named every ticket that they let in.

**Test.** `a_proof_whose_ticket_only_one_release_could_check_holds_in_none`.

**Cost.** None.
