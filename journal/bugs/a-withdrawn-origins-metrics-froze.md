# A withdrawn origin went on counting neighbours that had gone

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** 25 s after the only seeder had stopped, `/metrics` still had its link.

**Cause.** A withdrawn peer takes no more samples, and the last ones stayed.

**Fix.** At a withdrawal the count of links becomes 0, and the swarm's figures are dropped.

**Test.** `a_withdrawn_origin_counts_no_neighbours` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** None.

**Independent check.** The first tester's script passes, as run by a second tester.
