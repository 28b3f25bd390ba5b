# A player whose upload budget was spent exited with bad blocks unjudged

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, a player with a spent `--upload-budget` exited the moment that it had saved. Two bad blocks that it had asked for were still unjudged.

**Cause.** A spent budget ended the process by a condition of its own, which ignored the time that a witness stays.

**Fix.** A spent budget makes the linger zero, and the stay as a witness is added to that.

**Test.** `a_witness_has_its_whole_stay_whenever_the_linger_ends` tests the rule alone. The case on real processes is the
independent check's `a_player_that_leaves_at_once`.

**Cost.** Such a player exits up to two key intervals later, and sends its evidence beyond its budget.
