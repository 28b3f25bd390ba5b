# With the origins down, audits took the seeders from their uploads

Found as new. Severity S3. Mended.

**Found by.** A review, in launches on real processes with limits on processor time.

**How it showed.** Seeders with little time to spare fell from 18 MB/s to between 7 and 9 while no origin was up.

**Cause.** A source read up to 512 MiB a second for audits, ahead of its uploads, whatever its machine could afford.

**Fix.** Audits have [an eighth of a peer's measured time](../one-budget-of-work.md).

**Test.** `crates/protocol/tests/rules/workload.rs`.

**Cost.** A busy holder answers fewer audits. The journal has the times of expulsions.
