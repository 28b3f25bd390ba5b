# A following server's memory grows with promotions

Found as new. Severity S3. Partly mended.

**Found by.** A long run of `following_servers_live_through_promotions_and_faults_and_stop_growing`.

**How it showed.** Over 309 promotions, an origin's memory rose from 47 to 73 MB, and a seeder's from 62 to 102 MB.

**Cause.** Not established. The allocator is told to keep freed memory for reuse, which may explain it, but a leak has not been ruled out.

**Fix.** A server now calls `malloc_trim` whenever it drops a release. The long run has not been repeated since, so it is not known whether that helps.

**Test.** None shows it, since it takes hundreds of promotions and a quarter of an hour. That test allows 64 MiB of growth, so it passes either way. With `LONG_RUN_PROMOTIONS=300` and `--nocapture` it prints the figures to compare.

**Cost.** Not measured.

**Still open.** A server that follows a channel may use more memory with each new release: over 309 promotions, an origin grew from 47 to 73 MB, and a seeder from 62 to 102 MB. Servers now give freed memory back to the system, but the growth has not been measured again.
