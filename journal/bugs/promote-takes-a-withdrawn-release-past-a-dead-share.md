# A withdrawal on a share that is out of reach is missed

Found as new. Severity S1. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** A release was withdrawn on a site's share, with a copy of the key that lay apart. The share then died or was unmounted. `promote` to another channel exited with 0, and an origin that was started from the studio's folder said yes. Players installed the release in both cases.

**Cause.** `amended_in` passes over a copy that is out of reach, so that a rollback can go on. It need not for a release that the channel has never listed, and a new origin should wait for `vouch`.

**Still open.** If a withdrawal lies only on a site's share that is out of reach, `promote` takes that release, and a new origin in the studio's folder confirms it. Withdraw with the key in the release's own folder. It has no expected failure yet.
