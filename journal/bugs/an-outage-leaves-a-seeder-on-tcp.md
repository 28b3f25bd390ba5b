# A short outage of UDP left a seeder on TCP

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** Four real seeders lost UDP for 3 s. All four were still linked to their origin by TCP 90 s later.

**Cause.** A link stayed on TCP until it closed, and a server's never does.

**Fix.** A source that has dialled by TCP tries a probe and a handshake by UDP, at pauses that double. If both are answered, it closes the link, and the protocol dials again. In the same run, all five that had moved were back within 30 s. For the one that was timed, the gap was 50 ms.

**Test.** `a_seeder_leaves_tcp_once_udp_works_again`, which was seen to fail without the fix. `a_seeder_stays_on_tcp_while_any_part_of_udp_is_dropped` shows the other side.

**Cost.** That gap. Behind a firewall that drops only a link's own packets, a seeder loses the link for some seconds about once an hour.
