# An origin of a very large patch needs more memory than was promised

Found as B115. Severity S3. Open.

**Found by.** An independent review of the known bugs.

**Promises.** O8.

**How it showed.** By [a model](../../docs/capacity.md).

**Cause.** An origin [tags far ahead](../tagging-far-ahead.md), and keeps those pages in memory.

**Why a lower limit is no fix.** 150 GB is 17,900 generations. At the 150 MB/s of promise O14, each is read once in 200 keys, and so has 100 pages on average. At 560 bytes each that is 1 GB. To stay under 0.5 GiB in all, an origin would have to read at least twice as fast, and one that could not would have no pages for its players. Keeping pages on the disk has not been tried.

**What to try.** Keeping the pages in a file. Fewer pages will not do: the model holds 1.5 GB of them to read 147 MB/s, and each halving of the one doubles the other. So 0.5 GiB in all would take about 600 MB/s.

**Still open.** An origin needs about 2 GB of memory for a patch of 150 GB, where the promise was 0.5 GiB. The expected failure is `the_pages_of_a_large_patch_fit_in_half_a_gibibyte`.
