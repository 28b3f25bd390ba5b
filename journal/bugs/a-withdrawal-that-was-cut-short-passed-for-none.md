# A withdrawal whose upload was cut short passed for none

Found as new. Severity S1. Partly mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** With the origin down, a player read its first 60 bytes beside the manifest's URL, and saved the patch.

**Cause.** Whatever did not parse was taken for a web server's own page.

**Fix.** A file that begins with the statement's label and does not parse is an error beside a manifest, and no answer from a mirror. So is a part of
that label.

**Test.** `one_that_was_cut_short_is_not_taken_for_none` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** Such a file stops new players, even if it was only an amendment, until it is uploaded again. `withdraw` must then be given the manifest's
path.

**Independent check.** Beside the manifest's URL, the file was cut at each of its 252 lengths, and from 23 bytes on no player saved. But with the origin down a player still saved if the file was empty or shorter than that, and also, after 10 s, if the cut file lay on its mirror (each 3 of 3).

**Still open.** A player that reaches no peer takes an empty upload of a withdrawal for none, and saves after 10 s if the one on its mirror is cut short. Left to try: have
`withdraw` read its uploads back. The expected failure is `nor_is_one_whose_upload_left_nothing`.
