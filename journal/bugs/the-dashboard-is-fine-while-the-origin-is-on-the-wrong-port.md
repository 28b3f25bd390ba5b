# The dashboard is fine while the origin is on the wrong port

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A new release named another port. Nobody installed, and the verdict was `fine`.

**Cause.** An origin took its own address to be up.

**Fix.** An origin compares its port with that of each live release, and reports `wrong_port`. With `--listen` the port may be forwarded, and the host may be wrong too. So an origin with a dashboard calls its own listed address.
If that fails it warns, and calls every 10 s, until its own call or anyone else's for that release has come through.

**Test.** `an_origin_on_another_port_than_the_live_releases_says_so`, `an_origin_that_was_given_its_port_says_that_players_call_another` and `the_warning_ends_once_the_port_is_forwarded`.

**Cost.** The move still needs a restart. Behind a router that lets no machine call itself, the warning shows until the release's first caller.
