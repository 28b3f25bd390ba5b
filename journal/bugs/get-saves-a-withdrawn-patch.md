# `get` saves a withdrawn patch if nobody in reach knows

Found as B60. Severity S1. No fix is possible.

**Family.** Withdrawals and stolen keys.

**Found by.** An independent review of the known bugs.

**Promises.** W3.

**How it showed.** After `withdraw` had ended with 0, a player that reached only a seeder which had missed it saved the patch, and exited with 0.

**Cause.** The brief's fifth promise has a player finish with only honest peers in reach. What such a player receives is the same, byte for byte, whether or not the patch was withdrawn beyond the cut. So it must save in both cases or in neither. `update` chooses neither, and [waits for a yes](an-update-waits-for-an-origin.md).
Only a signed expiry can bound that. A channel has one, [which `get` heeds](get-saves-what-its-channel-no-longer-names.md). `saved` says whether the save was `confirmed`, and `get --confirmed` waits as `update` does. The tests are `get_says_whether_its_save_is_confirmed_and_can_wait_for_that` and `get_confirmed_saves_no_patch_that_was_withdrawn_beyond_its_seeder`.

**Still open.** `get` saves a withdrawn patch if it reaches no origin, mirror or peer that knows of the withdrawal. `update` and `get --confirmed` do not. The expected failure is `a_withdrawn_patch_is_not_saved_from_a_seeder_that_has_missed_that`.
