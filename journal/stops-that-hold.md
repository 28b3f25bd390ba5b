# Stops that hold

A studio that has withdrawn a release or stopped a key must be able to rely on that. Independent tests found some twenty ways in which it could not. Most came from four decisions, which this page goes through. It changes "Which reads count" in [an origin after a start](an-origin-after-a-start.md). The options were weighed on paper and in [the model](../crates/trust/tests/model/main.rs). Only the chosen ones were built.

## Which read makes an origin sure

An origin believed any answer of the web that did not admit to being a cache's. nginx with a key of the path alone, and no header for hits, fooled it.

| option | verdict |
| --- | --- |
| Detect the cache better. | Such a cache rewrites `Date`, drops our query and keeps 404s. Its answer has the same bytes as the server's would have had before the withdrawal. |
| Only an origin with an empty disk waits. | It spares reboots. But a disk from last night's backup looks just like a rebooted one, and the origin would need a lasting note of having been sure, which the backup has too. |
| An origin that is sure makes another sure. | B gives a receipt and loses its disk. It asks A, which the command has yet to reach, and is sure without the withdrawal. A then gives its receipt, and the command succeeds. A second round of receipts would close that, in every command. |
| **Only a file, the store or its direct URL does. Any other origin waits for the owner.** | Chosen. It is one rule for empty and old disks, for releases and plain patches. |

That would have made the tutorial's `serve` wait for a person, so two more things attest. `serve` tries the store itself while it is unsure, since it has the settings and often the credentials. And each of the owner's changes in a store does: its link to the origin was open before its swap, and the swap proves that its ledger was the latest. A granted key's does not, since the origin may have lost its revocation. Nor does a change whose swap was in doubt, which may have landed before the link was opened.

The rule changed the set-up of every test and script whose origin follows a URL with no direct one: each now vouches once. The lab's origins read the store through `--config`, or trust their disks for a plain patch, since no launch has an operator. A plain `get` of 1 MB on loopback took 0.60 to 0.76 s from an unsure origin and 0.60 to 1.04 s from a sure one, in three runs each on a busy machine.

A Rust program that starts an origin's peer with no keeper still trusts its disk.

## What a command believes of an origin

Origins give back what a restored store has lost, so every command folds in what they hold. But a thief of the owner's key can hand them a ledger too, and no program can tell the two apart.

| option | verdict |
| --- | --- |
| Never fold a change of keys from an origin. | A restore would lose an added origin for good. |
| A revocation overrules, as a handover does. | After a restore it would silently lose an honest change of keys. |
| **A handover overrules, and a revocation refuses.** | A handover must go on whatever the thief does. A revocation can wait for `repair` or for the handover, and the operator knows which it is. |

Both also believe the copy beside the key, so the operator who made the lost change is not refused. Any other command still folds a thief's ledger into the store. There `list` shows it, and the manual says to look.

## The copy beside the key

Only `init` wrote it. Now every change does. We thought of folding it into every change too, as a game without a store does. But then a trial of a backup, or a store that was put back on purpose, would leak through the key's folder into the next push. So only `repair` and a handover fold it. The others call its origins, and leave a copy that has forked alone, with a warning.

## What a withdrawal names

| option | verdict |
| --- | --- |
| A manifest that is signed again names its earlier ids. | It needs no ledger, but a new format of manifest, and misses what has been signed already. |
| The ledger lists the salt. | A thief's release could copy a good one's salt, and its withdrawal would stop both. |
| **The salt, and a hash of the contents.** | Chosen. The hash is computed only if the salt is listed. |

## What a grant allows

The ledger's rules keep a granted key from the keys, the roster and the store's addresses, and now from naming an origin of its own in a release. They do not keep it from withdrawing, since `rollback` is a withdrawal, or from changing a release's addresses and mirrors, which `push` does too. Neither gets a wrong build installed after `revoke`. A ledger is checked without its predecessor, so such limits would need the owner's signature on each of those entries.
