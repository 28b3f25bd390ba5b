# A lease of one second made a player flood its router and its origin

Found as A6. Severity S3. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** The player made 619 requests to the router and 650 to the origin in 10 s.

**Cause.** `portmapper` renews after half the lease in whole seconds, which was at once.

**Fix.** Patch 21 renews every 5 s at most. The same router now gets 2 requests.

**Test.** `a_lease_of_a_second_is_not_renewed_without_pause` in `crates/net/tests/links/mapping/pcp.rs`.

**Cost.** A lease of under 5 s lapses between renewals, and callers then fall back to a scan.
