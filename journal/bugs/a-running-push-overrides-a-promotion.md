# A running push overrides a promotion

Found as new. Severity S3. Open.

**Found by.** An independent trial.

**Promises.** None.

**How it showed.** While the hotfix 1.1 was being pushed to `live`, the beta 2.0 was promoted there. The push then printed `live`, and not `superseded`, and players went from 2.0 to 1.1.

**Cause.** A push yields only to a live release with a higher number, and numbers follow the order of the pushes. The beta was pushed before the hotfix.

**Fix.** None yet. The outcome is that of running the two commands one after the other. A push could note the channel's live release when it begins, and yield if that has changed to a later promotion's.

**Test.** The expected failure below, in `crates/cli/tests/commands/named.rs`.

**Cost.** None.

**Still open.** If a release that was pushed earlier, such as a beta, is promoted while a push to the same channel runs, the push replaces it and prints `live`. Promote it again once the push has ended.
The expected failure is `a_running_push_undoes_no_promotion`.
