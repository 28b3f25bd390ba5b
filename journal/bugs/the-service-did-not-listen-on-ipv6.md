# The service did not listen on IPv6

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** No player of an origin with an IPv6 address got a ticket.

**Cause.** It listened on `0.0.0.0`.

**Fix.** It listens on both families, if the machine has IPv6.

**Test.** The scene `over_ipv6` in `tools/month/service_faults.py`.

**Cost.** None.
