# An earlier statement that could not be read stopped `withdraw`

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** It exited with 1 and told nobody, with the origin up.

**Cause.** [Only a file that did not parse](a-damaged-amendment-stopped-a-withdrawal.md) was moved out of the way.

**Fix.** So is one that cannot be read.

**Test.** `an_earlier_statement_that_cannot_be_read_stops_no_withdrawal` in `crates/cli/tests/commands/uploads.rs`. It was run without the fix, and failed.

**Cost.** Origins that only that file named must be given by `--peer`.

**Independent check.** The first script passes. But if the unreadable file is the sound withdrawal of another release in the key's folder, that is
renamed too, and an origin that was down then serves that release (2 of 2).
[That has since been mended](withdraw-moved-another-releases-withdrawal-away.md).
