# A rollback skips the hotfix that was live before

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** A beta or a pre-load was promoted over a later hotfix, and rolled back. Players got the release before the hotfix.

**Cause.** A release with a higher number than the live one counted as left on purpose.

**Fix.** The channel records how it left each release. See [a channel's history](../a-channels-history.md).

**Test.** `a_rollback_returns_to_a_hotfix_that_was_pushed_after_the_beta_and_only_once`.

**Cost.** What a ledger of the first format lists is still judged by its numbers, once, since nothing else was kept.
