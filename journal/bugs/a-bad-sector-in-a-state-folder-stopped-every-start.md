# One unreadable file in a state folder stopped every start

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Every read of one copy of a kept statement failed, and the peer exited with 1 at each start, though the other copy was whole. At a
server with `--also`, so did a bad sector under `resume.json`.

**Cause.** A statement that cannot be read may be a withdrawal, so either copy's error ended the start. The search for a patch's files among several
state folders passed on any error.

**Fix.** Both copies are synced before anything is confirmed. So if one is on a bad sector, and the other holds statements that are all the publisher's, that
one is used. A hint on a bad sector counts as a damaged one.

**Test.** `a_bad_sector_under_a_statement_or_a_hint_stops_no_start_and_undoes_no_withdrawal`. It fails on the program from before the fix.

**Cost.** A statement that was never confirmed, because only its first copy was written, is forgotten if that copy then cannot be read.

**Independent check.** An independent tester found that the first fix let one sound statement vouch for the twin. With a flipped bit in the withdrawal beside an amendment,
`get` then called the withdrawn patch saved. That was mended, and the end of the same test, which failed without it, shows so.
An independent tester's five first cases now start, and an unreadable copy beside a zeroed, cut, missing or unreadable twin is still an error. With a
flipped bit in the twin's withdrawal and a sound amendment beside that, `get` called the withdrawn patch saved (3 of 3), where it had exited with 1.
What broke there has since been mended.
An independent tester reran the half sound twin: `get` ended with 1, and with 11 once the other copy could be read.
