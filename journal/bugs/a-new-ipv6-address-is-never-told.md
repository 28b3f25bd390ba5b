# A player's new IPv6 address is never told

Found as new. Severity S3. Mended.

**Found by.** An independent test of the transport.

**How it showed.** One of two homes with symmetric NATs took a new IPv6 address, as temporary addresses do. The other then met it only through the relay, and had 12.5 of 33 MB after a minute.

**Cause.** The address was worked out again only when the sightings changed, and those were by IPv4.

**Fix.** A player registers the address that [its home has just seen by IPv6](a-caller-aims-probes-at-any-ipv6-address.md), and asks for that at each renewal.

**Test.** `a_home_is_called_at_the_ipv6_address_that_it_has_now`. The reproduction saves in 1 s. Its origins were given IPv6.

**Cost.** None beyond that of the other fix.
