# A retired key still speaks for its releases

Found as B82. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**Promises.** H6.

**How it showed.** After a handover, a thief of the old key can still withdraw or amend the releases that it signed, and the new key cannot. The thief also deceives an install that pins the old key, and has not seen the handover.

**Cause.** A statement is checked against the manifest's own key, since a peer may have no channel.

**Fix.** A handover notes beside the new key where the old one lies. `withdraw`, `amend`, `unlock` and `vouch` then take the new key for the old one's releases, sign with the old, and say so. The secret is not copied, since it may sign other games.

Statements that carry the handover were weighed, and not built. They need a new format, and a check of the product where only a patch's id is known. They would not end the thief's power either: no statement has a date that its signer cannot choose, and a peer that refused the old key's would forget the withdrawals from before the handover.

**Test.** `the_new_key_finds_the_old_to_withdraw_its_release`.

**Cost.** The old key must stay where it was.

Nor would it help if only following origins refused the old key's amendments. The manifest names spare origins whose keys come from the old key, and every peer accepts those with no statement at all.

**What the first fix left.** After a handover, only the old key can sign for its releases, so its thief can still withdraw or amend them. A release of the new key ends that. The thief also deceives any install that has not seen the handover. Pinning the new key ends it.

**Why it stays.** For an install that has not seen the handover no fix is possible: it is shown the very bytes that it would see if there had been no theft.

**With the ledger.** Amendments are entries of the ledger, which only the present key can sign, and a retired key's new withdrawal is void. The test is `a_retired_key_can_neither_withdraw_nor_amend_its_releases`. A new player who reaches only the thief cannot know of the handover, which is one of [the ledger's limits](../../docs/spec/games.md#the-ledger).
