# A source at `--listen [::]:PORT` was no longer reached over IPv4

Found as new. Severity S1. Mended.

**Found by.** Two independent testers of the fixes, each on their own.

**How it showed.** Players with IPv4 waited for ever beside a live origin, and `withdraw` exited with 7. An update that needed no more download could not ask the origin, and installed a withdrawn release.

**Cause.** A regression of [the fix for origins' names](only-one-address-of-an-origin-was-tried.md). It kept every TCP listener on IPv6 from taking IPv4, though only one beside an IPv4 listener needs that.

**Fix.** A source's only listener takes both families again.

**Test.** `a_player_with_only_ipv4_links_with_an_origin_that_listens_at_every_ipv6_address` in `crates/net/tests/links/families.rs`. It was run without the fix, and failed.

**Cost.** None. As before the regression, such a source takes IPv4 by TCP alone. The default, `0.0.0.0`, takes both families both ways if an origin has a name.
