# An origin of a very large patch needs more memory than was promised

Found as B115. Severity S3. Open.

**Found by.** An independent review of the known bugs.

**How it showed.** By [a model](../../docs/capacity.md). No test shows it, since it takes a patch of over 40 GB.

**Cause.** An origin [tags far ahead](../tagging-far-ahead.md), and keeps those pages in memory.

**Why a lower limit is no fix.** 150 GB is 17,900 generations. At the 150 MB/s of promise O14, each is read once in 200 keys, and so has 100 pages on average. At 560 bytes each that is 1 GB. To stay under 0.5 GiB in all, an origin would have to read at least twice as fast, and one that could not would have no pages for its players. Keeping pages on the disk has not been tried.

**Still open.** An origin needs about 2 GB of memory for a patch of 150 GB, where the promise was 0.5 GiB.
