# A 409 was taken for a lost swap

Found as new. Severity S3. Mended.

**Found by.** A rerun of the independent test of buckets' faults, before any release had the fault.

**How it showed.** On a bucket that answers 409 to the first try of a conditional write, `init` exited with 2, and said that the bucket cannot hold a game.

**Cause.** The S3 library had repeated such a write. When its retries were turned off, nothing did.

**Fix.** A 409 is repeated like any passing error. A 501, which was called an outage, now says that the bucket has no conditional writes, with exit 2.

**Test.** `a_write_that_meets_another_is_repeated_and_one_that_is_not_implemented_is_not`, in `crates/cli/tests/commands/store_contract.rs`.

**Cost.** None.
