# One hand-signed list kept bans and seeders from the other channels

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** With such a list beside `beta`, the list beside `live` got neither seeders nor bans.

**Cause.** The first failure ended the loop over the channels.

**Fix.** Every channel is tried, and the first failure is reported.

**Test.** The scene `bans_without_the_cdn` in `tools/month/service_faults.py`.

**Cost.** None.
