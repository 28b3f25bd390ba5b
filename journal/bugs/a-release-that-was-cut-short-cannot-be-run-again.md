# A release that was cut short cannot be run again

Found as new. Severity S3. Open.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** `release` was killed, or filled the disk, after it had written its objects. The same command then ended with 5.

**Cause.** Nothing marks an `--out` as unfinished, so its files are taken for a launch's.

**Still open.** A `release` that is stopped near its end leaves files that the next run will not overwrite. Give that run a new `--out`.
The expected failure is `a_release_can_be_run_again_wherever_it_was_killed`.
