# HTTPS to an IPv6 address fails through a proxy

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `https://[::1]/live.channel` through a proxy ended with 7, "Invalid Server Name". curl got it.

**Cause.** Behind a proxy, reqwest 0.13.6 gives TLS the address with its brackets.

**Fix.** No later reqwest exists, and it takes the tunnel's target and the name for TLS from the same URL. So the client now uses the libraries beneath it: hyper-util's pool,
tunnel and SOCKS, with hyper-rustls on top of every route.

**Test.** `https_to_an_ipv6_address_goes_through_a_proxy`.

**Cost.** About 150 lines of our own, which choose the route.
