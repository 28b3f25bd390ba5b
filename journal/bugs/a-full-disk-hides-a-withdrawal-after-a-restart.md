# A full disk hides a withdrawal after a restart

Found as new. Severity S1. Mended.

**Found by.** A lead from an independent test of the servers.

**How it showed.** An origin had confirmed a withdrawal, and was restarted with an empty store on a full disk. It answered no call, so a player that needs no origin's yes installed the release.

**Cause.** The port was opened only once a manifest had been written.

**Fix.** A failed write counts only after the port is open, and [the withdrawal is known by then](a-wiped-store-forgets-the-state-folders-withdrawals.md).

**Test.** `an_origin_that_can_write_nothing_tells_of_the_live_releases_withdrawal`.

**Cost.** None.
