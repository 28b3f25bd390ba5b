# A second update got in beside a lingering one

Found as new. Severity S2. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** Between two tries at a fetch, another `update` was not refused with 6, and installed another release. The first then missed that one's withdrawal.

**Cause.** The lock was taken for each release.

**Fix.** The run takes it once, and holds it to its end.

**Test.** `a_withdrawn_hotfix_frees_no_lock_and_hides_no_withdrawal_of_the_game`.

**Cost.** None.
