# An update's last look is sent on top of `--up-mbit`

Found as new. Severity S3. Open.

**Found by.** An independent check of every promise.

**How it showed.** In one history an update sent 0.66 Mbit/s for 5 s under a limit of 0.5, while it asked cut-off origins about a withdrawal and its
peer went on serving. It was seen once, with no control.

**Cause.** Probably that the question has an endpoint of its own. Its dials are paced to the limit, or to 256 kbit/s, but the running peer is not told
of them.

**Fix.** None was tried. The dials could be counted against the peer's limit.

**Test.** The expected failure shows only the pacing, and not the sum on the wire.

**Cost.** None.

**Still open.** While an update that is serving asks silent origins about a withdrawal, it can send up to 256 kbit/s more than `--up-mbit`, for some
seconds. The expected failure is `dials_leave_some_of_a_low_limit_to_the_peer_that_serves_meanwhile`.
