# A quick mirror installed a release whose withdrawal lay on that mirror

Found as O10. Severity S1. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** With the origins down, a 3 MB delta was installed with exit code 0, and the statement was never asked for.

**Cause.** A mirror was used after 250 ms, but first asked for the statement after 1 s, and nothing waited for the answer.

**Fix.** A mirror is asked with the first fetch from it. The download goes on meanwhile, and only the save waits, for those mirrors that supplied
something.

**Test.** `a_quick_mirror_does_not_outrun_the_withdrawal_that_lies_on_it` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** One more request to each mirror that is used. One that leaves it hanging holds up a save until 10 s after its first use.

**Independent check.** The script that first showed it passes. A mirror's [error passed for an answer](a-mirrors-error-passed-for-no-withdrawal.md),
and a run with [nothing left to fetch](an-update-with-nothing-to-fetch-asked-nobody.md) asked no mirror. Both are now mended.
