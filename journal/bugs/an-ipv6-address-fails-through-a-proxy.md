# HTTPS to an IPv6 address fails through a proxy

Found as new. Severity S3. Open.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `https://[::1]/live.channel` through a proxy ended with 7, "Invalid Server Name". curl got it.

**Cause.** Behind a proxy, reqwest 0.13.6 gives TLS the address with its brackets.

**Fix.** None yet. The library takes the tunnel's target and the name for TLS from the same URL, so it must be mended there. No later version exists.

**Still open.** An `https://` URL whose host is an IPv6 address cannot be fetched through a proxy, and ends with 7. Give the server a name.
The expected failure is `https_to_an_ipv6_address_goes_through_a_proxy`.
