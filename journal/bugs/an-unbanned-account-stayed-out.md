# Servers went on refusing an account after its `unban`

Found as new. Severity S1. Mended.

**Found by.** [A check of the features together](../checking-the-features-together.md).

**How it showed.** An origin restarted, or took a hotfix, during a ban. After `unban` the account got a ticket, but that origin turned it away until its next restart, and the player took everything from the CDN.

**Cause.** Each release kept the list of barred accounts with which it had started, and only the lead's was ever replaced. Also, the service did not hand its origin a first list that was empty.

**Fix.** All of a node's releases go by one list. An empty list is handed over if the published one is the service's own.

**Test.** `is_let_in` in `scripts/test-service bans`.

**Cost.** None.
