# A rollback with no withdrawal misses those who pre-loaded

Found as new. Severity S2. Open.

**Found by.** An independent test of the updater.

**How it showed.** 2.0 was on two channels, and a player installed it by the pre-load's. The live channel then went back to 1.9. `update` and `status` of that channel exited with 3, even after a renewal.

**Cause.** `Facts::step_back` lets another channel take a game back only if the installed release is withdrawn or no longer served, and by default it is still served. The same rule refuses a stale copy from between two promotions.

**Still open.** A rollback with no withdrawal is refused by a game that got the bad release by another channel. Withdraw the bad release, or give `update` the option `--allow-older`.

**Test.** `a_rollback_with_no_withdrawal_reaches_a_game_that_came_by_another_channel`, an expected failure.
