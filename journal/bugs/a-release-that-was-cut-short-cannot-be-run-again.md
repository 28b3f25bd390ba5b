# A release that was cut short cannot be run again

Found as new. Severity S3. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** `release` was killed, or filled the disk, after it had written its objects. The same command then ended with 5.

**Cause.** Nothing marks an `--out` as unfinished, so its files are taken for a launch's.

**Fix.** `release` and `publish` write the manifest first as a draft, with the hashes of its secrets, and rename it last. A run that finds a draft deletes those secrets and the objects. The rename ends the draft, so a finished launch is never taken for one.

**Test.** `a_release_can_be_run_again_wherever_it_was_killed`, and the others in `release_faults.rs`: each write fails once, and each command is run twice and beside others.

**Cost.** Three more syncs.
