# A remembered withdrawal keeps the port

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** After a withdrawal and a later change of port, every restart opened the old port.

**Cause.** The withdrawn release's peer started first, and the first chooses the port.

**Fix.** A dropped release has no peer. The first channel's live release starts first.

**Test.** `an_origin_on_another_port_than_the_live_releases_says_so`, which ends with a restart.

**Cost.** None.
