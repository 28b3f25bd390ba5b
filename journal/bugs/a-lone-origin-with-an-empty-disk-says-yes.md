# A lone origin with an old disk says yes to a withdrawn release

Found as new. Severity S1. Mended.

**Found by.** An independent attack on withdrawals.

**Promises.** 8b, U15.

**How it showed.** The only origin confirmed a withdrawal, and was then started on a new machine, with the same key and a copy of the manifest from before. A newcomer saved the patch.

**Cause.** All that this origin can read or reach is just as if there had been no withdrawal.

**Fix.** After each start an origin [confirms nothing until it has read its source](../an-origin-after-a-start.md), and it gives a receipt only for a change that its source has too. So either its disk or its source may lose a withdrawal.
An origin with no source needs a `vouch` after each boot. A note outside the disk spares a mere restart.

Two earlier fixes fell short. An origin asked the other origins, the mirrors and its manifest's place, which helps only if one of those knows. And the note of a `vouch` held its own file's time of birth, which a snapshot keeps.

**Test.** `a_lone_origin_that_is_restored_from_a_snapshot_says_no_yes`, `a_restored_origin_behind_a_stale_channel_learns_of_a_withdrawal_from_the_store` and, for a channel's expiry, `a_lone_origin_with_an_empty_disk_says_no_yes_once_its_channel_has_expired`.

**Cost.** `withdraw` exits with 7 until the site has been uploaded. An origin that reboots while its source is down holds up updates.

What no design can end is [a limit of the ledger](../../docs/spec/games.md#the-ledger): the origin's disk and its source may both lose the withdrawal, as when a new disk follows a cache that hides its age.
And [`get` needs no confirmation](get-saves-a-withdrawn-patch.md), so a plain patch's origin trusts its disk.
