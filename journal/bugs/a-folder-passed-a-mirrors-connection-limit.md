# A folder did not finish from a mirror that limits connections

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the mirrors.

**How it showed.** From nginx with `limit_conn` 1, 2 or 3, 8 MB had not come after 100 s.

**Cause.** [Fetching four files at once](small-files-did-not-come-from-a-mirror.md) brought it in. The surplus was refused before any file had come, which ended them all.

**Fix.** A request that fails in company is repeated alone, and the rest of its generation then goes one at a time.

**Test.** `small_files_come_from_a_mirror_that_allows_one_connection` in `crates/cli/tests/commands/web_faults.rs`.

**Cost.** One failure slows the rest of its generation, and a mirror of a folder that never answers is named after 20 s.

**Independent check.** An independent tester finished from nginx with limits of 1, 2, 3 and 4 connections in 50, 40, 23 and 18 s. A folder of 200 files also came
right from a mirror that failed 15% of the requests.
