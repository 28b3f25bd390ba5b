# Overlapping jobs undo a hotfix

Found as new. Severity S1. Mended.

**Found by.** An independent trial as a studio that ships from CI.

**How it showed.** A beta job and a hotfix job each copied the bucket down, promoted, and uploaded the channel's folder. The beta job finished last, and put back its old copy of `live.channel`. Every command exited with 0. Players who had the hotfix failed with 3 until somebody promoted it again.

**Cause.** A channel was a file that anybody overwrote, with no condition.

**Fix.** In [a store](../the-store.md) the ledger and its copies change only by compare-and-swap. With uploads by hand, origins keep the later ledger, and the next command folds the two.

**Test.** `overlapping_pushes_all_land`, `a_slow_push_does_not_undo_a_hotfix_that_overtook_it` and `a_paused_command_does_not_put_back_an_older_channel_file`.

**Cost.** A bucket that ignores conditions cannot be a store.
