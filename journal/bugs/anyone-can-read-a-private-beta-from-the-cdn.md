# Anyone can read a private beta from the CDN

Found as K15. Severity S2. Open.

**Family.** Withdrawals and stolen keys.

**Found by.** The independent test of the known and suspected bugs.

**Promises.** None.

**How it showed.** Someone with no ticket found a private channel's release in `live.channel`, and fetched its manifest and objects from the CDN.

**Cause.** The swarm keeps [promise 9c](../../docs/spec/promises.md), and the CDN does not. Every channel's file has the whole ledger, and a CDN checks no tickets. No fix has been tried yet. It needs a closed channel's objects to be encrypted, with a key that comes with its ticket.

**Still open.** Anyone who can read one channel can download every release that is not sealed, a private beta's too. The expected failure is `a_private_beta_cannot_be_read_without_a_ticket`.
