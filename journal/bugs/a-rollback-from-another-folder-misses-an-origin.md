# A rollback from another folder misses an origin

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** Two origins read a channel through different caches. A rollback was made in a fresh checkout, and one cache stayed behind. Its players went on installing the bad release.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. The origin that was behind could not read what the other sent, and kept confirming the old id.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies.

**Test.** `an_origin_behind_a_stale_cache_passes_on_a_rollback_that_it_had_from_another`.

**Cost.** A second channel that is begun by copying [passes for the first](an-origin-mixes-up-two-channels-of-one-name.md) again.
