# A server in a container sent three times the bytes, and called itself healthy

Found as new. Severity S3. Mended.

**Found by.** A trial of troubles from other tools' public reports.

**How it showed.** Behind a balancer that rewrites addresses, or with only TCP published, an origin sent six players 6.3 copies and not 2. A seeder in a cluster served nobody behind a symmetric NAT. None of them warned.
An origin that was called as it started, and could not call itself, warned of `wrong_port`.

**Cause.** Every sighting was believed, requests came only by UDP, and a seeder was judged by the ports that its own calls left from. The first tick erased the record of earlier calls.

**Fix.** Players prefer a server that sees them, and register by TCP where an origin has no UDP. A seeder proves its forwarded port. `/health` names what is left. [The journal](../servers-in-containers.md) has the design.

**Test.** Those in `crates/net/tests/links/servers.rs`, and `a_call_before_the_first_tick_counts_until_the_address_changes`.

**Cost.** A registered player takes more of an origin's memory. A lone origin behind such a balancer can only warn, since nothing shows it where its players are.
