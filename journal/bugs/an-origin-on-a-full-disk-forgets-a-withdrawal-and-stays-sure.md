# An origin on a full disk forgets a withdrawal, and stays sure

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** An origin acted on a withdrawal that it could not save, and gave no receipt. Restarted while its source was down, it was sure of the old ledger, and confirmed the release.

**Cause.** During a save, the note that spares a restart names both the old memory and the new. A failed save left it so.

**Fix.** After a failed save it names only the new one.

**Test.** `a_restart_is_unsure_if_the_disk_could_not_take_the_last_change`.

**Cost.** Such an origin must read its source after a restart.
