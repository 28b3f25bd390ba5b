# After an origin starts, its first tag pages of a large patch are late

Found as K19f. Severity S2. Open.

**Family.** Slow downloads.

**Found by.** The independent review of what the documents admitted.

**Promises.** 4a.

**How it showed.** [Under load](../origin-under-load.md), the first pages after a restart took up to 10 s, which is two key intervals.

**Cause.** A page needs a read of its whole generation under a key that is still secret. An origin draws new keys at each start, so that no disk can make it use one twice, and so nothing can be tagged beforehand.
40 GB at the 4 GB/s that eight cores reach are 10 s.

**Fix.** None for the pages. Another origin's pages serve meanwhile, and a block that waits too long for a verdict is audited with a holder.
So late pages need not make an expulsion late: an origin's workers answer audits ahead of their tagging. We have not shown that its budget for audits is enough for a whole launch at that moment.

**Test.** `a_new_origin_that_is_behind_with_its_pages_still_convicts_a_polluter_in_time` in `crates/protocol/tests/rules/loaded_origin.rs`, and the expected failure below.

**Cost.** None.

**Independent check.** The arithmetic shows only that no fix is possible while an origin draws its keys at its start and tags on eight cores. More cores would do, and so might tags that are made
beforehand under a key which cannot be used twice. The test runs on the rig's clock, so load cannot change its result.

**What is left to try.** Tags cannot be made beforehand on an ordinary disk. An origin that finds a key and its pages there sees the same whether it crashed before disclosing that key, or disclosed it and was
then rolled back. No neighbour can show that a key is still secret, and in the second history the key would pass forgeries. So it takes a counter in hardware, or a second origin. That leaves a faster first pass. A first
read is for three keys, or for as many as the pass takes. Tripwires have made each key 75% dearer, and a patch on a disk must be read from there: on four busy
hyperthreads, 40 GB [took up to four minutes](../tagging-far-ahead.md#real-runs). [Other schedules](../tag-pages-in-a-file.md#the-first-pages-are-still-late) gained little. [Aligned buffers](../fewer-passes-over-a-payload.md#an-origins-tags) took the first pass from 0.81 to 0.66 CPU-s/GB. With no key at all it costs 0.36, so a cheaper MAC could not halve it, and a disk of 500 MB/s would still take 80 s.
So this is open, and what is left is a second origin.

**Still open.** After the only origin of a large patch starts, some blocks cannot be checked by the MAC, and are not passed on meanwhile. That lasts for one read of the patch at best: for 40 GB, from ten seconds to four minutes on a small, busy machine. For 150 GB it was four minutes on eight busy hyperthreads. Expected failure:
`a_new_origin_has_every_page_ready_for_its_first_key` in `crates/protocol/tests/rules/loaded_origin.rs`.
