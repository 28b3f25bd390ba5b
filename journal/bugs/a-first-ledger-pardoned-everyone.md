# A game's first ledger pardoned every culprit

Found as new. Severity S2. Mended.

**Found by.** A history of the independent check, seed 88009, before any release had the bug.

**How it showed.** A release was launched by its manifest. After an `amend`, peers dealt again with the three polluters that they had expelled before it.

**Cause.** A block is dated by its signer's ledger, and by 0 if there is none. The amendment brought the game's first ledger, by which those proofs were decades old.

**Fix.** A proof with the date 0 never lapses. A block with it is still dropped by whoever has a ledger.

**Test.** `a_proof_from_before_the_first_ledger_stands_until_an_amnesty`, and `a_culprit_outlasts_the_change_to_following_and_the_dropping_of_its_release`, which fails without the fix.

**Cost.** An attacker can have one proof for each of its tickets kept until an amnesty, and not only for 90 days.
