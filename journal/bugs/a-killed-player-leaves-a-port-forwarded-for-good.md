# A killed player leaves a port forwarded for good

Found as new. Severity S3. Mended.

**Found by.** An independent test of the transport.

**How it showed.** A router refused timed leases by UPnP. Each kill of a player with `--map-port` left one more port forwarded for ever.

**Cause.** After that refusal the player asked for a permanent lease.

**Fix.** It takes no permanent lease. A note in the state folder would not do, since a killed player may never run again.

**Test.** `a_router_that_has_only_permanent_leases_is_asked_for_none`. The test of a taken port, which also expected the permanent lease, keeps its other checks.

**Cost.** A player behind such a router gets no port, unless the router also speaks PCP or NAT-PMP. It links as one without `--map-port` does.
