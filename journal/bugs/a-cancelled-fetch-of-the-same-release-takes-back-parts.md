# A cancelled fetch takes back the game's choice of parts

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `update --parts en,hd` was stopped, and a plain `--fetch-only` of the same release was cancelled. The next update said `saved` without `hd`.

**Cause.** The choice is taken back by release, whether or not the cancelled run only fetched.

**Fix.** [A choice stays under its release until that commits](a-rollback-deletes-a-part-that-only-a-fetch-left-out.md). A cancelled fetch ends only its own.

**Test.** `a_cancelled_fetch_leaves_the_parts_of_a_stopped_update_of_its_release`, which failed before.

**Cost.** None.
