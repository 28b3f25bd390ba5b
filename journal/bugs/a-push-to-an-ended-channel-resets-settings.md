# A release on an ended or disputed channel was compared with nothing

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** After `end-channel live`, the next push inherited no `--keep` and reset players' settings, and a promotion of another build deleted their files. Both exited with 0. A disputed channel's promotion was as unguarded.

**Cause.** Both checks went by the channel's live release, and such a channel has none. Its players still have the last one.

**Fix.** They go by the release that the channel last gave out, which is on top of its history. After a dispute that is the release of one branch, and the other's is not compared.

**Test.** `a_push_to_an_ended_channel_keeps_the_players_settings`, `a_push_to_an_ended_channel_whose_release_is_pruned_needs_a_base_or_force` and `a_promotion_to_an_ended_or_disputed_channel_takes_no_file`.

**Cost.** Once `prune` has dropped that release, a push with no base needs `--force`, and a promotion has nothing to compare with.
