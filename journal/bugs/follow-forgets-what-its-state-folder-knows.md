# `--follow` forgets what its state folder knows

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin confirmed a withdrawal, was started again with `--follow` and the same `--state`, and said yes. A state folder of an earlier version fared the same.

**Cause.** A following server read only `also/ID`, and a release that is given by its manifest keeps its records at the top.

**Fix.** Every server starts a release through one function, which reads the top of the state folder, the release's own folder and the archive of withdrawals, and moves the culprits to where this run looks.

**Test.** `an_origin_that_begins_to_follow_keeps_its_withdrawals`. The reproducing script now deletes `copies.txt` before `withdraw`, so that the web folder still does not hear of it.

**Cost.** None.
