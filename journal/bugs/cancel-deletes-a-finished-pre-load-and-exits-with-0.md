# `cancel` deleted a finished pre-load, and ended with 0

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `update --fetch-only --linger` had reported `fetched`. A `cancel` then deleted the whole download, with exit 0 and no word.

**Cause.** The updater cleared away after any cancel, whether or not its work had succeeded.

**Fix.** It does so only after work that has not succeeded.

**Test.** `a_cancel_leaves_a_download_that_was_reported_as_fetched` in `crates/cli/tests/commands/cancelling.rs`.

**Cost.** None.
