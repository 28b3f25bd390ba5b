# A file named `public` beside the publisher's key stopped `withdraw`

Found as new. Severity S2. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** It exited with 1, saying "Not a directory".

**Cause.** [An earlier fix](statements-by-url-and-by-path-did-not-meet.md) looked for a statement inside it.

**Fix.** It looks only if that is a folder.

**Test.** `a_file_named_public_beside_the_key_stops_no_withdrawal` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** None.

**Independent check.** With such a file in place, `amend` and `withdraw` both told the origin, and a player then exited with 11 (1 run).
