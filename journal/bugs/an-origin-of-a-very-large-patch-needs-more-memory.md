# An origin of a very large patch needs more memory than was promised

Found as B115. Severity S3. Open.

**Found by.** An independent review of the known bugs.

**How it showed.** By [a model](../../docs/capacity.md). No test shows it, since it takes a patch of over 40 GB.

**Cause.** An origin [tags far ahead](../tagging-far-ahead.md), and keeps those pages in memory.

**Still open.** An origin needs about 2 GB of memory for a patch of 150 GB, where the promise was 0.5 GiB.
