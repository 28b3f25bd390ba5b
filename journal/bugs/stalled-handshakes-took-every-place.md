# Stalled handshakes from one address kept every other caller out

Found as T12. Severity S3. Mended.

**Found by.** The independent review of the transport.

**How it showed.** With 200 stalled handshakes a second, none of 20 honest dials to a player got through.

**Cause.** A handshake held a place for 3 s, and no address had a limit.

**Fix.** An address that has answered a Retry holds no more places for handshakes than are still free. A caller through our own relay is charged to the address of its TCP connection.

**Test.** `stalled_handshakes_from_one_address_do_not_keep_other_callers_out` in `crates/net/tests/links/quic/misused.rs`, and the tests in `crates/net/src/callers.rs`.

**Cost.** A crowd behind one address gets half of the free places at a time. An honest caller behind the attacker's own address must still compete with it.

**Independent check.** 300 honest players called one origin from one address within 2 s, as real processes on five busy cores. All had saved 1 MiB after 18 s, and every promise held.
