# An update's last look is sent on top of `--up-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent check of every promise.

**How it showed.** In one history an update sent 0.66 Mbit/s for 5 s under a limit of 0.5, while it asked cut-off origins about a withdrawal and its
peer went on serving. It was seen once, with no control.

**Cause.** Probably that the question has an endpoint of its own. Its dials are paced to the limit, or to 256 kbit/s, but the running peer is not told
of them.

**At first.** No fix was tried. The dials could be counted against the peer's limit.

**Cost.** None.

**The last fix.** The running peer asks, on its own socket and under its own limit. Its dials take at most half of the uplink. [The design](../only-a-yes.md) has the reasons. The tests are `every_address_is_dialled_within_half_of_a_slow_uplink` and `an_update_that_is_serving_asks_from_its_peers_own_port`.
