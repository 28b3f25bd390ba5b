# The second checker rejects a proof against a seeder of all releases

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of keys and tickets.

**How it showed.** `convict` in `tools/independent-check/formats.py` called a true proof of version 2 invalid.

**Cause.** It knew only version 1.

**Fix.** It reads both, and requires the grant that goes with each.

**Test.** It was given the two proofs of `crates/trust/tests/formats.rs`, under their own labels and under each other's. It takes just the right two, and took only the first before. No lasting test does that.

**Cost.** None.
