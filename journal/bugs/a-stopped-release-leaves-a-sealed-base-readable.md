# A stopped release leaves a sealed base's bytes readable

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `release` was stopped while it made a delta from a sealed base. `base.unpacked` stayed in `--out`, where other users could read it.

**Cause.** The file was made with the default mode.

**Fix.** Only its owner may read it. The next run deletes it.

**Test.** `what_a_killed_release_has_unpacked_of_its_base_is_private`.

**Cost.** None.
