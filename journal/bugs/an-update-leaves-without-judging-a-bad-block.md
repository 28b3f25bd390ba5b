# An update left without judging a bad block

Found as B96. Severity S2. Mended.

**Found by.** An independent check of histories.

**How it showed.** Polluters sent one forged block just before an update ended. 15 of 24 were never expelled. Histories 88648, 88006 and 88111 very likely had this cause.

**Cause.** The same as for [the only proof](an-update-leaves-with-the-only-proof.md). Besides, only blocks in memory held a peer back. An unfinished download, which an update gives up when its plan or its release changes, also has blocks that wait on the disk.

**Fix.** The updater's peer stays as a witness, and does so for every waiting block that a proof could be made of. It asks for no more meanwhile.

**Test.** `an_unfinished_download_stays_for_the_verdict_on_a_block_that_it_asked_for` in `crates/protocol/tests/rules/leaving.rs`, and the tests of that page.

**Cost.** An update that gives up an unfinished download waits for the next key, or two intervals if none comes, even if every block is good. Blocks from origins and mirrors need no wait.
