# A full line was taken for a firewall

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** A clean line of 1 Mbit/s was moved to TCP, where a low upload limit held it to a third.

**Cause.** The loss with which a download finds its speed passed for a trickle.

**Fix.** [A trickle must last for three stretches](a-call-back-by-udp-undoes-the-turn-to-tcp.md).

**Test.** The tester's script, on real processes. And `a_slow_line_that_loses_packets_only_at_first_stays_on_udp`, which was seen to fail with one stretch in place of three.

**Cost.** None.
