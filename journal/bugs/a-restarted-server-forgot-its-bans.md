# A server that restarted while the CDN was down forgot its bans

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** The origin sent the game to a banned account, and its service gave nobody a ticket.

**Cause.** The list was saved only when a release started, and the service knew the ledger only from the web.

**Fix.** A server saves each list that changes who is barred, and recalls it before any peer starts. The service goes by the keeper's ledger, which is on the disk.

**Test.** The scene `bans_without_the_cdn` in `tools/month/service_faults.py`.

**Cost.** One write for each change of the bans.
