# One line of HTTP from a stranger aborted any origin or seeder

Found as T1. Severity S2. Mended.

**Found by.** The independent review of the transport.

**How it showed.** `GET /< HTTP/1.1` to the relay's port ended the process.

**Cause.** The WebSocket library called `expect` on a target that one of its parsers accepts and another refuses.

**Fix.** The relay no longer uses that library. It reads the request and the frames itself, in `nat/relay/upgrade.rs` and `frames.rs`.

**Test.** `no_request_line_makes_a_relay_panic` in `crates/net/tests/links/relays/requests.rs`, and the mutation test beside it.

**Cost.** A client may send only whole binary messages, which is all that ours ever did.
