# A resumed `get` whose download was whole saved a withdrawn patch

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** A `get` was stopped with every generation on disk, and the patch was withdrawn. Run again, it exited with 0, and never asked the
mirror that had supplied every byte. With a small patch it also outran an origin that knew.

**Cause.** A save waited only for the mirrors that had been used in the same run, and a run with nothing to fetch hears from nobody.

**Fix.** A resumed download counts as having come from every mirror. It is also not saved until an origin has spoken, or for 3 s.

**Test.** The three tests `a_resumed_download_that_is_whole_...` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** One request to each mirror for each resumed download. Its save comes no sooner than 3 s after the start if no origin answers, and 10 s if a
mirror does not.

**Independent check.** The first tester's script passes. A second tester resumed a whole download when only a seeder knew, and when only the successor
of its mirror did, and it exited with 11 in all 4 runs.
