# A half fetched hotfix destroyed what a half updated game needed

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs.

**How it showed.** After a kill in a commit, the next run fetched half of a hotfix and lost the network. Neither version could then be completed.

**Cause.** The hotfix was staged over the files that the mix was waiting for.

**Fix.** As for [a withdrawn hotfix](a-withdrawn-hotfix-strands-a-half-updated-game.md). If finishing fails for a reason that may pass, such as a running game, the hotfix does not begin.

**Test.** `a_hotfix_that_is_withdrawn_or_out_of_reach_leaves_a_whole_game`.

**Cost.** As there.
