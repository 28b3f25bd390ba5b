# A cancelled fetch takes back the game's choice of parts

Found as new. Severity S2. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `update --parts en,hd` was stopped, and a plain `--fetch-only` of the same release was cancelled. The next update said `saved` without `hd`.

**Cause.** The choice is taken back by release, whether or not the cancelled run only fetched.

**Still open.** Cancelling a fetch takes back the parts that an unfinished update of the same release had chosen. It has no expected failure yet.
