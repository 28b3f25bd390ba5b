# One flipped bit in an amendment ended a running origin

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** The lowest bit of the 24th byte was flipped in an amendment beside the manifest. The origin ended with 3.

**Cause.** That bit tells an amendment from a withdrawal, so the file passed for [a withdrawal that is cut short](a-running-origin-passed-over-a-damaged-withdrawal.md).

**Fix.** A file that is a whole amendment but for that bit is not taken for a withdrawal.

**Test.** `an_amendment_is_not_taken_for_a_cut_withdrawal_because_of_one_flipped_bit` in `crates/cli/tests/commands/withdrawals_beside.rs`. It was run without the fix, and failed.
It tries that rule at a server's start, since a running one gives no sign once it has let a file pass.

**Cost.** None.

**Independent check.** An independent tester reran the first case, and the origin went on. A withdrawal that was cut to any length still stopped a
start.
