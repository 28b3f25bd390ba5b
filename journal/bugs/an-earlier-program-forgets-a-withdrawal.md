# The first release's program forgets a withdrawal

Found as B76. Severity S1. No fix is possible.

**Family.** Withdrawals and stolen keys.

**Found by.** An independent review of the known bugs.

**Promises.** W4.

**How it showed.** The program of 5455195 was started on a state folder that held a withdrawal. It served the patch, and its `get` exited with 0. Those of 892281a and 1607d67b remember.

**Cause.** That program has no withdrawals, and cannot be changed. It opens only manifests of its own format, and links with no later program.

**Why no fix is possible.** On a new state folder that program reads only its manifest and the patch, which a withdrawal cannot change. A file on which it refuses to start would stop it only until somebody deleted that folder.

**Test.** The expected failure below takes that program, so CI leaves it out. Name the program in `PATCHSWARM_5455195`, and run the test with `--ignored`.

**Still open.** The very first release of patchswarm (5455195) knows no withdrawals, so going back to that program serves its withdrawn patches again.
The expected failure is `a_withdrawal_outlasts_going_back_to_the_first_program`.
