# Players were counted under the release that they began with

Found as new. Severity S1. Mended.

**Found by.** The independent tests of a studio's history, of limits, of a newcomer's month and of the servers.

**How it showed.** `launch` counted players who had switched to a hotfix as having finished the release before. It counted no lingering player for a hotfix, a pre-load as an install, and no player whose first server was silent. A silent service also held up the exit for 3 s.

**Cause.** One stopwatch served the whole run. It ended at the first `saved` or `fetched`, began at the same server each time, and gave each word its own 1.5 s.

**Fix.** Each release has its own lap, which only `saved` finishes. A word goes first to the server that last answered, and has 1.5 s from when it arose.

**Test.** `each_release_is_told_under_its_own_name_and_only_a_save_finishes_it`.

**Cost.** An install of what was fetched ahead sends one more request.
