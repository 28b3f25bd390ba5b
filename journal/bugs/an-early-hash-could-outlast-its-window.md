# An early hash could be older than its stated window

Found as new. Severity S1. Mended.

**Found by.** The independent test of suspected bugs.

**How it showed.** In one `get` on overloaded cores, a bit that had been flipped 638 MB before the end was saved. That was not repeated, there or here.

**Cause.** By reading: the save chose the early hashes to keep by a forecast of how long it would read the rest, and never looked at the clock again. A save that was held up kept them at any age.

**Fix.** Each hash has a time at which it lapses. Once the rest is read, `get` reads every lapsed part again until none is left, and `update` repeats its check without them. Rot after a part's last read still cannot be seen.

**Test.** `a_hash_lapses_if_the_save_reads_for_longer_than_was_forecast`, which tests the rule and no real disk.

**Cost.** Up to one more pass, on a machine that reads much slower at the end than it did before.
