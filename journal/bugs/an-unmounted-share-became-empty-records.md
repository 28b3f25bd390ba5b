# An unmounted share became records with no bans

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** A server started before the records' share was mounted. A banned account got a ticket, and a ban that was confirmed meanwhile was gone after the mount.

**Cause.** `serve` began rules wherever it found none.

**Fix.** Only `init` begins the records, or the `repair` that first names a service. A server with no rules answers 503, and writes nothing there.

**Test.** `nothing_is_written_in_the_place_of_a_share_that_is_not_mounted` in `crates/service/src/records/tests.rs`. The scene `failing_records` in `tools/month/service_faults.py`.

**Cost.** `init` needs to write to the records.
