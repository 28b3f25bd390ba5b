# A refused or cancelled fetch of other parts deleted a finished pre-load

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** After `fetched`, a fetch of other parts ended with 8, or was cancelled. The first fetch's objects were gone.

**Cause.** A release had one reservation, which a fetch replaced before it had weighed its room.

**Fix.** The room is weighed first. A finished fetch keeps its own reservation until the next is done, or needs its room and is known to fit. A cancel ends only the latest.

**Test.** `a_refused_or_cancelled_fetch_of_other_parts_keeps_a_preload`.

**Cost.** None.
