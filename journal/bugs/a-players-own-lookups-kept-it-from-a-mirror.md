# A player's own lookups kept it from a mirror that allows one connection

Found as new. Severity S2. Mended.

**Found by.** CI, where `small_files_come_from_a_mirror_that_allows_one_connection` had 18 of 20 files after 120 s.

**How it showed.** With no origin in reach, a download from a slow mirror could stand still for minutes.

**Cause.** A player that gets no keys asks its mirrors for a withdrawal every three quarters of a key interval. If the answers take that long, those lookups hold the only connection nearly all the time.
The download's requests were refused, and their pauses grew to 30 s. They took turns only with each other.

**Fix.** A request that follows a failure waits for the process's reads of small files from that site, and goes ahead of the next one.

**Test.** `small_files_that_are_read_without_a_pause_let_a_download_have_the_only_connection` in `crates/mirror/tests/fresh.rs`.

**Cost.** After a mirror's failure, a request can wait 1 s more, and a lookup at that site 1.25 s.
