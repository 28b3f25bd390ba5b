# After a failed sync, the next `get` said "saved" of data that never reached the disk

Found as F2. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** The first run ended with code 8 and the second with 0. A power cut then left a wrong file.

**Cause.** Linux reports a failed write-back once, and keeps the pages in its cache as clean. The next run hashed the cache, and its sync had nothing to write.

**Fix.** The cached pages of a partial, of an output that we did not save as it is, and of a server's unfinished repair are dropped before they are hashed. A
server's record says that a repair is unfinished until its sync has succeeded. On Unix an output that is found whole is always synced.

**Test.** `what_an_earlier_run_wrote_is_hashed_from_the_disk_and_not_from_the_cache` in `crates/runtime/src/patch/tests/repairs.rs`, for a partial, and
`a_servers_unfinished_repair_is_hashed_from_the_disk_and_not_from_the_cache` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** A resumed download reads its file from the disk again.

**Independent check.** The server's test was added, and fails on the unmended program. Reading the code found no other way to a wrong `saved`.
