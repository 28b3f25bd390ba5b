# A large fleet served a banned account for minutes

Found as new. Severity S3. Mended.

**Found by.** The independent test of the limits.

**How it showed.** Among 8,000 seeders, one still served the account after 85 s.

**Cause.** Bans travelled only in the list, which so large a fleet reads every 160 s.

**Fix.** The answer to each heartbeat has a digest of the bans, and a seeder whose own differ reads the list at once. A new ban is published without waiting for the list's round.

**Test.** The scene `bans_without_the_cdn` in `tools/month/service_faults.py`. `neither_a_caches_earlier_list_nor_a_restart_frees_an_account` in `crates/service/src/bars.rs`.

**Cost.** While bans keep coming, each seeder fetches the list once for each heartbeat: 500 requests a second for each service, where the whole fleet made 50. [That was mended in turn](each-ban-sent-every-seeder-the-whole-list.md).
