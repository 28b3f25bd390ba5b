# The dashboard is fine while the origin is on the wrong port

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the servers.

**How it showed.** A new release named another port. Nobody installed, and the verdict was `fine`.

**Cause.** An origin took its own address to be up.

**Fix.** An origin with no `--listen` compares its port with that of each live release, and reports `wrong_port`.

**Test.** `an_origin_on_another_port_than_the_live_releases_says_so`.

**Cost.** The move still needs a restart. With `--listen` a port may be forwarded, so nothing is compared.

**Still open.** An origin that was started with `--listen` gives no `wrong_port` warning when a new release sends players to another port, so it can look healthy while nobody reaches it. Check `--listen` yourself whenever a release changes an origin's port.
The expected failure is `an_origin_that_was_given_its_port_says_that_players_call_another`.
