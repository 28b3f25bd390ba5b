# A ban was confirmed though its sync had failed

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** Every sync of the records' folder failed. `ban` asked again, found its own bytes, and exited with 0.

**Cause.** A record that needed no change counted as saved.

**Fix.** Each try at an order changes the rules, and so must write them. A file whose last write has failed is written again, even unchanged.

**Test.** The scene `failing_records` in `tools/month/service_faults.py`.

**Cost.** None.
