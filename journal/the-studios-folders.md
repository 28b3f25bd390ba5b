# The studio's commands on the ledger

This is about a game with no [named store](../docs/guide/shipping.md), whose ledger lives in the studio's own folders. [The ledger](the-ledger.md) has the format and the rules.

## The problem

The studio's commands took 5,706 lines of `cli`, so no build pipeline could call them. Eighteen files, with 2,392 lines, kept notes beside keys or searched for them. A withdrawal was safe only if the search had found every copy,
so each layout that a tester tried added a rule: backups, links, read-only mounts, dead shares, keys from pipes.

## What we built

The commands are a library, `crates/studio`, and each is the one routine over the folders. Safety no longer rests on finding copies: an origin whose source was missed gives no receipt.

| question | options | choice, and why |
| --- | --- | --- |
| Where is the note of folders? | one for each game; one for each folder of keys | One for each folder. The manual gives every `--out` its own copy of the key, and the lock must be taken before the game is known. A noted folder's note counts too, so any release's key leads to the sites. |
| Which `--out` folders are written? | all; those whose release is served; the latest 32 | The latest 32. Writing all grows with the game's age, and an origin that runs in an `--out` needs every change there, served or not. |
| Is the lock enough? | the lock alone; also compare | Also compare, after the new file is synced and just before its rename. `withdraw` goes on without the lock after 30 s, and a read-only folder may have none. |
| Whose receipts does a withdrawal need? | all the roster's; the origins whose keys the release names | The latter. No other origin can stamp that release, and a retired one that an idle channel still lists would block every withdrawal. |
| Does the same release on a second site need `--same-channel`? | only if the live release changes; always | Always. Otherwise the first site stays the channel's home, and a later promotion on staging goes to production unasked. |
| Does a new `--origin` take a spare key? | yes; no | No. Two releases from one `--keys` would give the same spare to two machines. `amend` can take one, since it goes through the ledger. |
| May a key with no check be used? | never; if something names it | If a manifest, a ledger or the spare of `identity` names it. Refusing all would have stopped every studio from before format 3. |

## What went wrong on the way

The tests of the commands found each of these in the first version.

- **`withdraw` could never succeed behind an upload.** It exited with 7, the studio uploaded, and the second run signed a new ledger that no source had. The model does not show this, since it asks for receipts without running a command again. A command that changes nothing now keeps the ledger that it found. Adding an origin had the same fault.
- **A rehearsal changed the real studio.** In a copy of part of the tree, a line of the note led nowhere by its relative path, and so back to the original by its whole one. A note is now taken for a copy's once any line leads to two different folders.
- **The import lost a withdrawal.** An old channel stopped listing a withdrawn release, and its withdrawal bore a retired key's signature, which is void after the first ledger. The import now reads every release on the site. A statement in the release's own `--out` always counts.
- **A promotion on one site broke another.** The second site's file got the new ledger, and so named a manifest that it lacked. It now stays as it is until the release is promoted there, but for a withdrawal.
- **A second site's first file emptied the list of earlier releases** for both sites, since it had no hints by which to read them.

## What it costs

- A withdrawal takes an upload and a second run if the origins follow a site that is uploaded by hand.
- `amend --add-origin` needs `spare-origins.key`, where the publisher's key used to be enough.
- A backup of an `--out` is no longer found and written. It learns of a change from the sites in its note, and from the origins.
