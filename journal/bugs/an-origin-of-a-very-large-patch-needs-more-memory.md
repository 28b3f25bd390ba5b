# An origin of a very large patch needed more memory than was promised

Found as B115. Severity S3. Mended.

**Found by.** An independent review of the known bugs.

**How it showed.** By [a model](../tagging-far-ahead.md#a-model-of-the-schedule): about 2 GB for a patch of 150 GB, where the promise was 0.5 GiB.

**Cause.** An origin [tags far ahead](../tagging-far-ahead.md), and kept those pages in memory. Fewer pages would not do, since each halving doubles its reads.

**Fix.** The pages of far keys [wait in a file](../tag-pages-in-a-file.md) in the state folder.

**Test.** `most_pages_of_a_large_patch_wait_in_a_file_whose_faults_cost_no_page`.

**Cost.** For 150 GB, up to 2 GB of disk, 2 MB/s of writes and an eighth of a core. While that disk is full or hangs, the pages stay in memory as before.
