# An origin that starts to follow forgets its culprits

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** After the change to `--follow`, an expelled key installed the whole game, while its proof lay in the state folder.

**Cause.** A following server looked for proofs only in `also/ID`.

**Fix.** Every server starts a release through one function, which reads the top of the state folder, the release's own folder and the archive of withdrawals, and moves the culprits to where this run looks.

**Test.** `a_culprit_outlasts_the_change_to_following_and_the_dropping_of_its_release`.

**Cost.** Culprits carry over only with the same `--state`.
