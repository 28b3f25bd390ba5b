# A `cancel` after a `stop` said that it had deleted the download

Found as new. Severity S2. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A C launcher that was behind with its events stopped a job, and cancelled it before `ENDED`. The message said that the download was deleted. It was all there.

**Cause.** The peer had ended for the stop. The message was worded later, by the wish as it was then.

**Fix.** Whoever words the message carries the cancel out once more, and reports what came of that. So do `get` and `update`, in the command and in the library.

**Test.** `a_cancel_after_a_stop_says_deleted_only_if_it_has_deleted` in `crates/cli/tests/commands/embedding/node.rs`.

**Cost.** None.
