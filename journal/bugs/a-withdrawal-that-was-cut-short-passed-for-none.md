# A withdrawal whose upload was cut short passed for none

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** With the origin down, a player read its first 60 bytes beside the manifest's URL, and saved the patch.

**Cause.** Whatever did not parse was taken for a web server's own page.

**Fix.** A file that begins with the statement's label, or a part of it, and does not parse is damaged. Anything else, even an empty file, is damaged too, unless the site sends the like for a
name that nobody uploads. A damaged file beside the manifest is an error. On a mirror it is one for a player that reaches no peer, when that is about to save or to change the game. It stops
no other, since it is not signed, and a mirror must not be able to keep a player with honest neighbours from finishing. On a site that sends an empty file for any that it lacks, an empty upload changes
nothing that a player can see: that is no upload.

**Test.** `one_that_was_cut_short_is_not_taken_for_none` in `crates/cli/tests/commands/withdrawals_missed.rs`. Beside it, `nor_is_one_whose_upload_left_nothing`,
`one_that_was_cut_short_on_a_mirror_stops_a_player_that_reaches_no_peer_and_no_other` and `a_last_look_does_not_take_one_that_was_cut_short_for_none` were run without the last fix, and failed.

**Cost.** Such a file stops new players, even if it was only an amendment, until it is uploaded again. `withdraw` must then be given the manifest's
path.
On a mirror it ends, with 3, the players that have only mirrors; their downloads are kept. A site that sends a page for missing files is asked twice.

**Independent check.** Beside the manifest's URL, the file was cut at each of its 252 lengths, and from 23 bytes on no player saved. But with the origin down a player still saved if the file was empty or shorter than that, and also, after 10 s, if the cut file lay on its mirror (each 3 of 3).
Both were mended after that check.
An independent tester found no length of a cut file beside the manifest's URL that let a player save, and six kinds of site that answer oddly for
missing files stopped nobody (one that refused the second question with 429 gave exit 7). An empty file on a mirror stopped a sound update whose only
neighbour was behind a NAT, and after that was mended it still stopped a second run that had its download already (3 of 3); and once a closed link
counted for 60 s, a player whose origin had died before the withdrawal saved beside a cut file, which was mended and checked (3 of 3).
