# A running origin passed over a damaged withdrawal in silence

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A withdrawal with one flipped bit was put beside a running origin's manifest. It went on serving, and logged nothing. At a start the same
file stops it.

**Cause.** The look that a server takes once a key interval dropped every error, and did not ask whether an unsigned statement [is a damaged
withdrawal](a-damaged-withdrawal-passes-for-another-patchs.md).

**Fix.** A file that is a damaged withdrawal of this very patch, and the same at two looks in a row, ends the server as it would at a start. So does a file on its own
disk that does not parse, if the byte after its label says that it is a withdrawal. Any other damaged or unreadable file is logged once, and a running server
does not stop for it.

**Test.** `a_running_origin_does_not_go_on_beside_one_with_a_flipped_bit` and `a_running_origin_does_not_go_on_beside_one_that_was_cut_short` in
`crates/cli/tests/commands/withdrawals_beside.rs`. Each was run without its part of the fix, and failed.

**Cost.** None while the file is sound. A copy of a withdrawal that stalls for two key intervals ends the server with 3, where it would have stayed to tell
players. That holds even if it is another patch's, which a stump may not show.

**Independent check.** An independent tester put a withdrawal with a flipped bit beside a running origin, which ended. Under `--also` only that
release ended, another patch's file did nothing, and an origin that already knew went on telling players.
Cut, padded and zeroed amendments stopped no running server. One flipped bit in the 24th byte of an amendment makes it look like a cut withdrawal, and
ends the origin with 3 (2 of 2).
[That has since been mended](a-flipped-bit-in-an-amendment-ended-an-origin.md).

**Why the rest stayed open at first.** The first 23 bytes of a withdrawal's file are those of an amendment's, and a file that cannot be read shows no bytes at
all. A server that stopped for those would stop for every failed copy of an amendment, against promise 5. And a damaged file on the web is unsigned, so
whoever runs that web server, or is on the path to it, could make one up and end every origin of a sound launch.

**The last fix.** An origin whose own statement is damaged or unreadable goes on serving, but says no yes, so no game is changed on its word. [The design](../only-a-yes.md) has the reasons. The test is `an_origin_beside_an_empty_statement_says_no_yes_until_that_is_gone` in `crates/cli/tests/commands/only_a_yes.rs`.
