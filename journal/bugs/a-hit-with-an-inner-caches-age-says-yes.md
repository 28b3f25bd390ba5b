# A hit that repeated an inner cache's age said yes

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** nginx reported a hit, and repeated the `Age: 0` of a varnish behind it. A withdrawn release was installed.

**Cause.** A report of a hit was looked for only where there was no `Age`.

**Fix.** A hit always makes a copy old. So do `STALE` and `UPDATING`, in any header that has `cache` in its name.

**Test.** `a_hit_is_old_whatever_age_it_repeats` in `crates/mirror/tests/caches.rs`. The script that showed it now releases with `--web-confirms`, without which the web confirms nothing. It also accepts that `withdraw` ends with 7 while a mirror still confirms the release.

**Cost.** A CDN that ignores queries confirms nothing by a hit, even if its copy is under 5 s old.
