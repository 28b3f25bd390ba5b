# A pre-load replaces its own sealed fix

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** A sealed release and its sealed fix were live on two channels, and were then unlocked. A player who had the fix fetched by the first channel, and its next update went back, with exit 0.

**Cause.** [The order by the unlock](a-hotfix-makes-a-pre-load-older.md) took the fix's promotion for its coming out.

**Fix.** No time puts a sealed release after another sealed one, or after a release that descends from it.

**Test.** `a_preload_does_not_replace_its_sealed_fix_whichever_is_unlocked_first`.

**Cost.** Two sealed releases go by their numbers.
