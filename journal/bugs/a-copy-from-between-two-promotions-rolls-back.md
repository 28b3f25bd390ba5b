# A copy from between a rollback and a second promotion takes a game back

Found as new. Severity S1. Mended.

**Found by.** A review of the rule for stale channels.

**How it showed.** 1.2 was live, was rolled back, and was made live again. A player with 1.2 from the beta channel read the copy with the rollback, and went back with exit 0.

**Cause.** Any copy that listed the installed release under a higher serial counted as later.

**Fix.** One function of signed facts, `Facts::step_back`, now judges every step. Another channel leads to a lower number only if the installed release is withdrawn, or is no longer served.

**Test.** `a_copy_from_between_a_rollback_and_a_second_promotion_is_not_taken`.

**Cost.** A rollback without `withdraw` does not reach a player who has seen the release only on another channel. That update exits with 3.
