# A rebooted router leaves a player without its mapped port for up to an hour

Found as new. Severity S3. Open.

**Family.** Bandwidth.

**Found by.** An independent test of the core, on real processes.

**Promises.** Z126.

**How it showed.** A router rebooted and lost its mappings. The player did not ask again, and went on naming the dead port. Its upload to a player behind a symmetric NAT fell from 2 Mbit/s to nothing. That was watched for 95 s by PCP, and for 50 s by UPnP.

**Cause.** By reading, `crates/net/src/nat/mapping.rs` renews only at half of its lease of 7,200 s, or after a new address. It hears no announcement, and a new outside port is no cue. RFC 6886, 3.7, and RFC 6887, 14.1, have a client map again.

**Fix.** None yet. Left to try: renew whenever a sighting changes or the links fall silent, and every few minutes.

**Test.** It has no expected failure yet. One would need a router that forgets, and a bound on the time to notice.

**Cost.** None.

**Still open.** After its router reboots, a player with `--map-port` does not map its port again for up to an hour, and some players cannot reach it meanwhile.
