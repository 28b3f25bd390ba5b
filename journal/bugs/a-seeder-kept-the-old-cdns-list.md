# A seeder kept the old CDN's list, and served banned accounts

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** After the game had moved to another CDN, a running seeder never heard of a later ban.

**Cause.** It read the list beside the first channel that it had ever been told of.

**Fix.** It reads beside the first channel of its latest terms. If the web does not give the bans that the service names, the service sends the list itself.

**Test.** The scene `bans_without_the_cdn` in `tools/month/service_faults.py`.

**Cost.** A service sends up to 16 MiB of lists a second while the CDN fails.
