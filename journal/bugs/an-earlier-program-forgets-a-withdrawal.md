# The first release's program forgets a withdrawal

Found as B76. Severity S1. Open.

**Found by.** An independent review of the known bugs.

**How it showed.** The program of 5455195 was started on a state folder that held a withdrawal. It served the patch, and its `get` exited with 0. Those of 892281a and 1607d67b remember.

**Cause.** That program has no withdrawals, and cannot be changed. It opens only manifests of its own format, and links with no later program.

**What to try.** A server could leave a file on which that program refuses to start. That would be code only for an old program. No test shows the bug, since it takes that program.

**Still open.** The very first release of patchswarm (5455195) knows no withdrawals, so going back to that program serves its withdrawn patches again.
