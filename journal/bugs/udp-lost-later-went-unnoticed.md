# A public player whose UDP was blocked later took a minute to try TCP

Found as H7. Severity S3. Mended.

**Found by.** The independent review of the whole cluster under faults.

**How it showed.** The player saved 65 s after the firewall came on, against 9 s if it had been on from the start.

**Cause.** A public peer asked the origins again only every minute, and only those questions could put UDP in doubt.

**Fix.** It asks again when its last direct link ends, and now saves after 15 s. A link within the home no longer counts as a sign that UDP works.

**Test.** `a_public_player_soon_notices_that_udp_has_stopped_working` in `crates/net/tests/links/firewalls.rs`.

**Cost.** A few more datagrams to each origin when a player loses its last link.
