# What an import believes

**The problem.** An independent test ran studios on 7b128498 and then upgraded them. It found seven bugs, all in the import. That had been written for one site and one run: it skipped what the ledger seemed to have, and guessed where two files disagreed.

**The rule.** An import reads everything on the site, each time. It refuses, before it writes, if it would drop a statement or give one channel's players another's release.

## Which origins' keys are derived

Before ledgers, an added origin's key followed from the publisher's, and later releases carried it on.

| option | why not, or why |
| --- | --- |
| Look among the spares of the manifests at hand. | This was the old rule. It misses a key whose release was deleted. |
| Count every key as derived. | A handover would then stop all origins at once, though most games' first key is random. |
| **Count every key but a first origin's whose file has no mark.** | A key reaches the first place only under a program that marks its file. With no file at hand, it counts as derived too. |

A spare of a known release, or a marked file, names its source. Any other key counts as that of the latest publisher who has listed it, since 7b128498's `release` refused the derived keys that it could recognise. One history is therefore missed: an older program carried the key on with no mark, its release was deleted, and the game was handed over and released again, all before ledgers. `revoke` with that origin's id ends it.

The import does not revoke by itself, since that stops updates until the origins have new keys, and it must succeed before any origin runs. `push` refuses instead.

## A retired key's statements

Only a release's own key could sign for it, so an honest site has statements that a retired key made after the handover. A thief's look the same. They are believed with a channel that the present owner has signed, until a ledger first changes that channel. After that an old file can only be a stale upload or a replay, and anything new beside it is refused.

## Two files of one name

Refusing every second id would also refuse a studio that publishes one channel on two sites. So a namesake with the same live release is taken for a second site. One with another release is refused.

These options were weighed on paper, and only the chosen ones were built.

## What is left

- A deadline that the old program changes after a trial import is not taken, since the ledger keeps no serial for it.
- Two served releases may have different keys for one address. The roster has one of them.
