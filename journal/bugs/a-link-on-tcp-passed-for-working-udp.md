# A link that had moved to TCP kept a player from calling seeders by TCP

Found as new. Severity S3. Mended.

**Found by.** The independent test of the network layer.

**How it showed.** A network policed UDP, and then blocked it. The origin's link survived on TCP, and a seeder was not reached in 150 s.

**Cause.** Whether a link went by UDP was fixed when it opened. Its answers by TCP so went on proving that UDP worked.

**Fix.** Both checks ask for the link's present route.

**Test.** `a_link_that_has_moved_to_tcp_is_no_sign_that_udp_works` in `crates/net/tests/links`.

**Cost.** While a race wants TCP, each link is looked at every 1.5 s.
