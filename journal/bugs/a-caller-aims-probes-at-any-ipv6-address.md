# A caller aims a player's probes at any IPv6 address

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** A stranger called a player 16 times, and gave a bystander's IPv6 address and port 53 as its own. The player sent the bystander 96 datagrams, with 2.8 times the bytes of the calls.

**Cause.** A peer's IPv4 address was proved by a cookie, but its IPv6 address was taken on its word. A callee could aim its callers in the same way.

**Fix.** A server passes on only an IPv6 address that shows its cookie. Its sightings say where it listens by IPv6, so a manifest need not, and a server now listens there whenever its machine has a global address.

A ration for each named prefix was weighed too. It would keep IPv6 for players whose servers have none, but would only bound what a bystander gets. With no third party that has IPv6, two homes behind firewalls cannot meet unless one sends to an address that nobody has seen.

**Test.** `a_permit_names_an_ipv6_address_only_if_that_has_answered`. In the reproduction the bystander now gets nothing. Its claim was given the new field, filled with the caller's IPv4 cookie, since the call would otherwise be dropped as malformed.

**Cost.** At first IPv6 joined two players only if the callee's home had IPv6 too. A home with none now [passes on unproved addresses, within bounds](../repairing-paths.md#ipv6-under-origins-that-have-none), which narrows N2 and no longer N1. The lab gives the servers IPv6 in a scenario whose homes have it, as in `ipv6_joins_them`, whose limits and judgement are unchanged. A player with IPv6 sends one more datagram at each renewal, and its first call at another's home takes one more round trip.
