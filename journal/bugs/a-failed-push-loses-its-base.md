# A failed push that was overtaken lost its base and its patterns

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** A push failed, a hotfix went live, and the job was run again. It uploaded the whole game, 20.5 MB against 0.4 MB, and had no `--keep`, so `promote` refused it.

**Cause.** The failed run cleared the base in its entry, and the second run took that for the first one's choice.

**Fix.** The entry keeps the base's id. If that release is gone by then, the second run chooses anew.

**Test.** `a_failed_push_that_was_overtaken_keeps_its_base_and_patterns`.

**Cost.** None. A failed run still keeps nothing from `prune`.
