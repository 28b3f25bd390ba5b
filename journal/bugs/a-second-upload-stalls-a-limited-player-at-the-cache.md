# A second upload stalled a limited player at the cache

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** The same bytes were uploaded again behind the manual's nginx cache. A player with a limit of 1 MiB a second took over two minutes for 9 s of work.

**Cause.** nginx cuts an answer where slices of two uploads meet. A request that began 2 bytes before that brought too little to keep, and was repeated unchanged.

**Fix.** After a cut that has brought nothing, the next request ends at a multiple of 64 KiB.

**Test.** `a_request_that_begins_just_before_a_seam_gets_past_it` in `crates/mirror/tests/seams.rs`.

**Cost.** One more request after such a cut.
