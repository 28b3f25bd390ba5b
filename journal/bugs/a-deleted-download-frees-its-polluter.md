# A download that was deleted freed its polluter

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core, by reading.

**How it showed.** A real update was killed while it held a block that had failed its check, and its only object was then deleted. The next run convicted nobody. With the object in place, it did.

**Cause.** The copies of such blocks lie in `labels`, which a peer with nothing on its disk did not read.

**Fix.** Such a peer starts as `Stored::OnlyLabels` if there are any, and reads those copies without hashing anything.

**Test.** `a_block_that_has_failed_convicts_though_the_download_is_gone` covers the protocol. The real case failed before the fix, and passed after it.

**Cost.** None.
