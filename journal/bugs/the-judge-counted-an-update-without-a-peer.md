# The judge of histories took an `update` that had no peer for on line

Found as new. Severity S3. Mended.

**Found by.** An independent check of the promises, in the history of seed 7700005.

**How it showed.** An `update` ended its peer, took 9 s to commit, and ran another peer for 0.1 s. The judge called it late to shut out two culprits in between.

**Cause.** It took an `update` for on line from its first peer's start to its last peer's end.

**Fix.** The time from one peer's last sample to the next one's start is left out. A peer writes that sample as it ends, so one that hangs still counts. Each later peer has two intervals from its start, as a restarted process has.

**Test.** None in CI.

**Cost.** None.
