# A read beside a write kept a server from writing its rules back

Found as new. Severity S1. Mended.

**Found by.** The seeded history in `tools/month/history.py`, in one of its first 200 seeds, 1125.

**How it showed.** The rules were deleted just after a revocation. The other server wrote back what it had, and the one that held the revocation never added it.

**Cause.** That server had read the rules while it was writing the revocation, and remembered that read as the store's latest, and as complete. The other wrote back just those bytes, so each later read found no change.

**Fix.** When a write brings news after such a read, the next read is compared afresh.

**Test.** `rules_that_go_back_to_what_was_read_during_a_write_are_written_again` in `crates/service/src/records/tests.rs`.

**Cost.** None.
