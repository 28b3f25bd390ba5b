# Other commands take a rollout's players back

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** Revoking the admission key ended a rollout at 99%. Running its finished push again lowered it to 1%. Rolling back the live release ended it too.

**Cause.** A revocation signed only the live release again, and the other two placed their release as a promotion does.

**Fix.** A rollout's release is signed again too, and its lots stay those of its first id. A push never lowers a share, and raises none that a later command has set. A rollback changes only the release that it withdraws.

**Test.** `a_revocation_keeps_a_rollout_with_the_same_players_unless_the_key_has_made_it` and `a_finished_push_that_is_run_again_changes_no_share`.

**Cost.** Between a revocation's two steps, a rollout's players get no update, like all others.
