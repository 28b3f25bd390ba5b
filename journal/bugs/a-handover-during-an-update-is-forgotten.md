# A handover during an update is forgotten

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys.

**How it showed.** An update read a handover in mid-download, and ended with 0. The install then took a build that only the old key had signed.

**Cause.** A later channel was noted only if it named another release. Each stage of a release with parts also noted the copy from the start again.

**Fix.** Every later copy is noted, and no copy replaces one that outranks it.

**Test.** `a_handover_in_mid_download_outlasts_the_stages_that_follow_it`.

**Cost.** None.
