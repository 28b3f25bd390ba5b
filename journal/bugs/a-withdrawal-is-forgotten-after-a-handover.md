# A withdrawal is forgotten after a handover

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin that pinned the first key was restarted after a release of the second had been withdrawn and dropped. A player with a stale channel installed that release.

**Cause.** A withdrawal was told by a whole peer, which had no channel and so failed the pin.

**Fix.** An origin keeps each withdrawal in an archive that needs no manifest and is never deleted, and loads it before it opens its port. One desk answers from there for every patch that has no peer.

**Test.** `a_new_keys_withdrawal_is_told_after_a_restart_under_the_first_keys_pin`. The reproducing script's `withdraw` now has `--release 1.2`, since its key lies in another release's folder.

**Cost.** Two small files for each withdrawal, in the state folder and in the store, for good.
