# A panic in any parser of the relay ended the process

Found as A7. Severity S2. Mended.

**Found by.** The independent review of what bytes from the network can do.

**How it showed.** Three bugs in libraries were each a remote abort.

**Cause.** Our panic hook spared only QUIC's state machine.

**Fix.** Patch 15 lets a future be expendable. Both ends of a relay's connection are, and so is the thread for port mapping. Links, the pacer and the handler of datagrams are not, since they hold keys, nonces and QUIC's locks.

**Test.** `a_panic_while_a_relay_serves_one_client_costs_only_that_client` in `crates/net/tests/links/relays/requests.rs`. `a_panic_in_a_relays_client_costs_only_that_connection` in `crates/net/tests/links/relays/answers.rs`. `a_panic_in_port_mapping_costs_only_the_port` in `crates/net/tests/links/mapping/pcp.rs`.

**Cost.** None.
