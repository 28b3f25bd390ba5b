# The transport counted a shared frame once for each link, and closed honest links

Found as K19e. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** In a mass conviction a seeder passed its budget for memory and closed 726 honest links. That run was not repeated.

**Cause.** The parts of a log are held once and sent on every link, but the budget was a sum over the links.

**Fix.** The pacer notices bytes that several links hold, and counts them once.

**Test.** `a_frame_that_many_links_share_is_counted_once` in `crates/net/src/pacer/memory.rs`. The older test of the budget now gives each link frames of its own.

**Cost.** A little bookkeeping for each long frame that is not a block.
