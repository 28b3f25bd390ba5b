# NATs that track strangers could not be punched

Found as new. Severity S3. Mended.

**Found by.** A trial of troubles from other tools' public reports.

**How it showed.** Five players sat behind plain Linux NATs with no rule that drops strangers' packets. The origins sent them about five copies and not two, since the players met only through the relay.

**Cause.** Such a NAT keeps a record of an early probe, and so gives the answer another outside port. The socket then keeps that port for every later destination.

**Fix.** A peer tests for such a NAT. Behind one it meets others from spare sockets, and they open their own NATs with probes that expire on the way. [The journal](../repairing-paths.md) has the design.

**Test.** Those in `crates/net/tests/links/tracking.rs`.

**Cost.** Up to nine more small requests to a home when a peer starts. Its first dials wait up to two round trips for the test. A peer behind such a NAT opens 192 sockets.
