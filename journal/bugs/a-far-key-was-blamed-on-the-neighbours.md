# With a long key interval, a player that waited for a key was told that nobody sent blocks

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With an interval of 30 s or more, a player that had the whole patch unchecked reported `no_blocks`.

**Cause.** `no_keys` needed a key that was overdue, and a stall is reported after 8 s whatever the interval.

**Fix.** A player that holds unchecked blocks says `no_keys` for the first interval and a half as well.

**Test.** `a_key_that_is_far_off_is_not_blamed_on_the_neighbours` in `crates/cli/tests/commands/stalls.rs`.

**Cost.** None.

**Independent check.** A second developer read the fix and undid it, and the test then failed. By reading, a player that holds one unchecked block and whose neighbours really send nothing
also says `no_keys` until the next key, which is true as far as it goes.
