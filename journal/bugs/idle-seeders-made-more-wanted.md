# Idle seeders made the service want more

Found as new. Severity S3. Mended.

**Found by.** The independent test of the limits.

**How it showed.** `seeders_wanted` was 173 beside 60 idle seeders.

**Cause.** A seeder with no limit was taken to carry the mean of what such seeders had sent, which every idle one lowered.

**Fix.** It is taken to carry what the busiest has sent, and at least 1 Gbit/s unless the fleet runs at half of that figure.

**Test.** `idle_seeders_with_no_limit_are_no_reason_to_want_more` in `crates/monitor/src/delivery.rs`.

**Cost.** A fleet of unlike machines with no `--up-mbit` is asked for too few.
