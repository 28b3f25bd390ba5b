# `unlock` gives out the key of a release whose withdrawal was confirmed

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** A sealed release was withdrawn, and its origin was then paused. `unlock` put the key on the web, though the withdrawal lay beside `unlock.key`.

**Cause.** The command wrote to more places than it read.

**Fix.** It reads every place to which it would write, and the folders of both keys, before it signs. It also [waits for the origins](unlock-gives-out-a-withdrawn-releases-key.md).

**Test.** `a_withdrawal_beside_the_unlock_key_keeps_it_secret`.

**Cost.** None.
