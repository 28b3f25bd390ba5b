# A running push overrides a promotion

Found as new. Severity S3. Mended.

**Found by.** An independent trial.

**How it showed.** While the hotfix 1.1 was being pushed to `live`, the beta 2.0 was promoted there. The push then printed `live`, and not `superseded`, and players went from 2.0 to 1.1.

**Cause.** A push yielded only to a live release with a higher number, and numbers follow the order of the pushes. The beta was pushed before the hotfix.

**Fix.** A channel counts how often `promote` has changed its live release, and a push yields if that count has risen since it began. Yielding to any change of the live release would have been wrong:
an earlier push that ends first, a rollback and a reissue change it too, and the hotfix should follow those.

**Test.** `a_running_push_undoes_no_promotion` in `crates/cli/tests/commands/named.rs`.

**Cost.** A byte for each channel in the ledger.
