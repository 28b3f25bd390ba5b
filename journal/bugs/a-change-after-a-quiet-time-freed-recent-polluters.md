# A change after 90 quiet days, or a game's first, freed yesterday's polluters

Found as new. Severity S2. Mended.

**Found by.** The independent tests of a game's swarm, and of known and suspected bugs.

**How it showed.** A hotfix to a game that had not changed for 91 days deleted a proof that was seconds old, and its culprit was served. A game's first `amend` did the same for polluters that had chosen early dates.

**Cause.** A proof lapsed once its date was 90 days behind the ledger's. But that date is the signer's ledger's, and says nothing of when the block was sent.

**Fix.** A block is taken only while its date is at most 30 days behind the ledger's. Its proof now lapses 60 days after the first ledger that was further ahead, by the ledger's list of earlier dates. [The decision](../evidence-across-releases.md) says why.

**Test.** `a_proof_lapses_only_sixty_days_after_its_block_could_last_be_sent` in `crates/trust/src/catalogue/tests.rs`. The test before it had asserted the bug, and lost that one case.

**Cost.** A game that seldom changes keeps its proofs longer.
