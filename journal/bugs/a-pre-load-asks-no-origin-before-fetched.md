# A finished pre-load asked no origin before `fetched`

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** Behind a stale cache, `--fetch-only` reported `fetched` for a sealed release that was replaced or withdrawn.

**Cause.** Only the fetch of an open release asked whether it is current.

**Fix.** A sealed one asks too.

**Test.** `a_finished_preload_hears_of_the_release_that_replaces_it`.

**Cost.** With no origin in reach, `fetched` comes up to 3.5 s later.
