# An origin that starts to follow forgets a withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent test of the core.

**How it showed.** After the change to `--follow`, a player installed a release whose withdrawal that origin had confirmed.

**Cause.** That of [the same find in the test of the servers](follow-forgets-what-its-state-folder-knows.md).

**Fix.** Every server starts a release through one function, which reads the top of the state folder, the release's own folder and the archive of withdrawals, and moves the culprits to where this run looks. A following origin also reads the statements in `KEY.state`, its default folder before the change.

**Test.** `an_origin_that_begins_to_follow_keeps_its_withdrawals`. The reproducing script now deletes `copies.txt` before `withdraw`, so that the web folder still does not hear of it.

**Cost.** None.
