# An origin that was cut off from the records served a banned account

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** The other server had published the ban, and the running origin never read that list.

**Cause.** An origin knew bans only from its own service.

**Fix.** A server that can make no list reads the published one, as a seeder does.

**Test.** The scene `a_cut_off_origin` in `tools/month/service_faults.py`.

**Cost.** One request to the CDN every 3 s during such an outage.
