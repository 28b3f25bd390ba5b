# A large beta that exchanges a small program cannot be left

Found as new. Severity S2. Open.

**Family.** Updates that stop or wait.

**Found by.** An independent test of the latest fixes, on the real programs.

**Promises.** Z19.

**How it showed.** A beta tripled a game that had no `--product`, and exchanged its crash reporter. Its players were refused the live channel with 3, as another game.

**Cause.** An exchanged program ends the signed line of builds.

**Fix.** Two facts now come before that guess. A delta from the old build is the studio's word that this is its next version, so only the loss of the largest program then ends the line. And an install that has itself gone from one to the other notes that it may go back.

**Test.** `a_player_leaves_a_large_beta_that_has_exchanged_a_helper` and `such_a_beta_is_left_for_a_later_fix_of_the_live_game`.

**Cost.** None.

A game with a `--product` is no longer affected, if it goes by channels: any channel in its ledger names that game.

**Still open.** In a game without `--product`, or by a bare manifest, a player of a large beta needs `--replace` to go to a later fix of the live game that was made with neither `--base` nor `--from`. Such a fix looks like a build that has lost most of the game, and was compared only with an old release. In a game without `--product`, a player who began with a large beta that exchanged a program needs `--replace` to go to the live game, if the beta was made with neither `--base` nor `--from`. Its files and signatures are those of a game that was released on its editor's keys, which must not be replaced. The expected failures are `such_a_beta_is_left_for_a_later_fix_that_has_no_delta` and `so_does_a_new_player_of_such_a_beta_that_has_no_delta`.
