# A following origin with an old state folder says yes

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** Only the state folder was restored from before a withdrawal. The origin said yes, though its store had marked the release.

**Cause.** The mark was an empty file, which no start heeded.

**Fix.** The store has its own copy of the signed withdrawal. A release that has only an earlier program's empty mark is not served until the withdrawal comes again.

**Test.** `either_the_state_folder_or_the_store_is_enough_to_know_of_a_withdrawal`. The reproducing script now deletes `copies.txt` before `withdraw`, so that the web folder still does not hear of it.

**Cost.** Two small files for each withdrawal, in the state folder and in the store, for good.
