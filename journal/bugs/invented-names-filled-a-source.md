# Neighbours that invented culprits could take a source past its stated memory

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading. The test has 180 neighbours do it to a seeder, within their budgets.

**Cause.** Each link's queues of offered proofs, awaited proofs and log pages had a limit of 16,384, and nothing limited their sum. A seeder has up to 256 links
for each core. One `LogLengths` of 15 bytes filled the last of those queues.

**Fix.** The queues of each kind share 524,288 places, and beyond that each link has 256. A queue that has drained gives its memory back.

**Test.** `invented_culprits_and_logs_on_every_link_share_one_limit` in `crates/protocol/tests/rules/memory.rs`.

**Cost.** While 32 or more links keep their queues full, an honest neighbour can have only 256 names waiting in each of its own.

**Independent check.** A second developer read the fix and undid it, and the test then failed. Reading found no way past the limit. It was not tried on real processes.
