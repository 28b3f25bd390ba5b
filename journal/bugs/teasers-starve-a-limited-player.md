# Attackers that make a limited line seem full leave the player almost nothing

Found as new. Severity S3. Open.

**Found by.** An independent tester of the fixes.

**How it showed.** Four `tease` attackers left honest blocks 0 to 4% of a `--down-mbit` of 0.5 or less, and 29% of one of 2, beside an idle origin and
seeder.

**Cause.** Not traced on real processes. The attackers' calls may use up the limit. Also, a line that seems full excuses a silent sender for a minute,
and lets in no other; the expected failure shows that.

**Fix.** None has been tried.

**Test.** `a_sender_that_makes_a_limited_line_seem_full_does_not_keep_others_out` in `crates/protocol/tests/rules/slow_senders.rs`.

**Cost.** None.

**Still open.** A few attackers that keep a player's line looking full can leave it almost nothing of a `--down-mbit` of 0.5 or less. Left to try:
excuse a silent sender only while its own bytes are coming. The expected failure is
`a_sender_that_makes_a_limited_line_seem_full_does_not_keep_others_out`.
