# One key passes the relay's limit many times over

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** Under `--relay-mbit 2`, one key with no ticket opened 40 connections, and sent 41 to 78 Mbit/s through an origin.

**Cause.** Each connection had an account of its own.

**Fix.** The accounts are the server's: one for each key, and one for each address, which may send as fast as eight keys. They outlive a connection, and a frame waits before it is passed on, so calling again gains nothing.

**Test.** `one_key_has_one_limit_for_all_its_connections` and `one_address_has_eight_times_the_limit_for_all_its_keys`. The reproduction now gives 2.0 Mbit/s. Its request was changed from `/3/relay` to `/4/relay`.

**Cost.** More than eight relayed players behind one address share that address's limit, and an attacker behind it takes a share for each of its keys.
