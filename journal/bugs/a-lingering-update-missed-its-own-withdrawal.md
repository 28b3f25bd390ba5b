# A lingering update missed the withdrawal of its own game

Found as new. Severity S1. Mended.

**Found by.** The independent tests of installs and of the launchers' libraries.

**How it showed.** After a hotfix had been withdrawn on a CDN alone, or had not fitted a short disk, the installed release's withdrawal was never reported, and the exit code was 0.

**Cause.** Only a running peer read the channel. Between two tries at the background's fetch there was none, and what each try read was dropped.

**Fix.** The run holds one ledger, and asks every source while it waits ([one rule](../one-rule-for-a-channel.md)). The game's withdrawal is looked up there.

**Test.** `a_withdrawn_hotfix_frees_no_lock_and_hides_no_withdrawal_of_the_game`.

**Cost.** Such a player reads the site every 6 key intervals, and asks the origins and the direct URL every 24.
