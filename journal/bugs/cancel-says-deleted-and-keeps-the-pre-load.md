# `cancel` said that it had deleted a pre-load that it kept

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A pre-load was cancelled before its channel had come. The message said that the download was deleted, and all of it stayed.

**Cause.** With no manifest the updater spares any pre-load, which may be another release's. The message was chosen by the wish, and not by the result.

**Fix.** After a cancel the updater looks whether a download is left. If so it ends in `CancelledButKept`, whose message says how to delete that. The exit code is still 9.

**Test.** `a_cancel_that_cannot_tell_whose_pre_load_it_finds_says_that_it_is_kept` in `crates/cli/tests/commands/cancelling.rs`.

**Cost.** None.
