# The check of killed updates failed by chance, when no kill hit the commit

Found as new. Severity S3. Mended.

**Found by.** Two independent checks of the promises, at `223af2b` and `73201a2`.

**How it showed.** `repeat` kills updates 48 times, and expects some kill to leave a mixed install. Twice none did, so that state was not tried.

**Cause.** Each kill comes a random moment after a phase begins. The renames take a few milliseconds, and come after the syncs and the last look.

**Fix.** The 48 kills are as they were. In three further rounds, `strace` kills the first run at one of the commit's renames, and three kills at random follow. At least three must now leave a mixed install, and not one.

**Test.** `killed_while_staging` in `tools/independent-check/updates.py`, which CI does not run. It held in one whole run, and in four of the further rounds alone, on full cores.

**Cost.** `repeat` needs `strace`.
