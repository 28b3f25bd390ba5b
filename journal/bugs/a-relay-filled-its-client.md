# A hostile relay made a player keep memory without limit

Found as T7. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** 105 MiB of datagrams, each from a new key, took a player to 419 MiB for good.

**Cause.** iroh gave every key an alias that it never forgot, and listed the keys that each relay had named.

**Fix.** Patch 16 keeps only the aliases that were lately used. An alias is now a keyed hash, so one that is forgotten comes back the same with the next datagram. The list is gone. The same attack now takes the player to 9 MiB.

**Test.** `a_relay_that_names_ever_new_senders_cannot_fill_its_client` in `crates/net/tests/links/relays/answers.rs`.

**Cost.** During such a flood, QUIC on another relayed link may lose a few packets.
