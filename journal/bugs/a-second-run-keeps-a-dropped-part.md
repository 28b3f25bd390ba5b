# A dropped part stayed if the first try failed

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** The choice also named a part that the release lacked. After a stop, the same command kept `hd` for good.

**Cause.** The first run had made the choice the game's, so `hd` looked like a renamed part.

**Fix.** [A choice stays under its release until that commits](a-rollback-deletes-a-part-that-only-a-fetch-left-out.md).

**Test.** `a_part_is_dropped_at_the_second_try_too`.

**Cost.** None.
