# A withdrawn hotfix stranded a half updated game

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs.

**How it showed.** An update was killed in its commit. The channel went on to a hotfix, which was withdrawn. Every later update ended with 11 and left the mix, though all that it lacked was on the disk.

**Cause.** The begun release was taken up again only after six kinds of error.

**Fix.** The record always holds the manifest of the release that is being committed. From it, `finishing.rs` ends the mix with no network before any other release is admitted, and also after any refusal.

**Test.** `a_hotfix_that_is_withdrawn_or_out_of_reach_leaves_a_whole_game`.

**Cost.** The record is larger by the manifest during a commit. A mix is finished into its own release even if that is withdrawn, and the game is hashed once more for the next.
