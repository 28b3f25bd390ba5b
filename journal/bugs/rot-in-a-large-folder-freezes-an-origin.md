# Rot in a large folder freezes an origin

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** With 200 rotten generations in 40,000 files, an origin gave no key for 27 s.

**Cause.** For each damaged generation, the loop waited for a look at every file.

**Fix.** During a repair, one look holds for 5 s. Each batch still looks again before it writes.

**Test.** `rot_in_many_generations_is_told_from_an_edit_once`.

**Cost.** None.
