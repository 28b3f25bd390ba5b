# `Retry-After` was forgotten while a channel was followed

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** After `Retry-After: 120`, a player asked 7 more times in 15 s, and an origin 24 times.

**Cause.** Each fetch made a new client, which knew of no busy site.

**Fix.** The list of busy sites belongs to the process.

**Test.** `retry_after_binds_every_later_fetch_of_the_process` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** In a launcher, one job's `Retry-After` also binds the others, for up to 6 minutes.
