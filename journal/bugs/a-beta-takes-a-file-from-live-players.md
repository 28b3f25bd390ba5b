# A beta takes a file from the players with no `--drop`

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's month by the manual, on real processes.

**How it showed.** A beta lacked a file that a hotfix had added. Its promotion deleted the file, with exit 0.

**Cause.** Only `push` looked for lost files, and only against its own channel.

**Fix.** Every promotion in a store looks for them, also that of a push with an old `--base`. See [a channel's history](../a-channels-history.md).

**Test.** `a_beta_takes_no_file_from_the_players_unless_that_is_named` and `a_push_on_an_old_base_takes_no_file_either`.

**Cost.** Such a promotion needs `--drop`.
