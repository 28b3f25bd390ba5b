# `scripts/break-builds` could not pass

Found as C6. Severity S3. Mended.

**Found by.** The independent review of the checker and the tests.

**How it showed.** It reported the flaw `lapses-early` as stale.

**Cause.** That flaw edits what `lapses-late` writes. `ae15b69` compared it with the untouched source, and changed it to a text that is gone by then.

**Fix.** That change is undone, and all 23 flaws can be planted. We did not run their launches.

**Test.** `every_flaw_can_be_planted` in `lab/tidy/tests/tree/flaws.rs`.

**Cost.** None.
