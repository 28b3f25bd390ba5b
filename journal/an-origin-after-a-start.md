# An origin after a start

[Stops that hold](stops-that-hold.md) has since changed which reads count.

## The problem

An origin that starts cannot tell a restart from a disk that was restored, or from a new machine. In the last two it may have lost a withdrawal for which it gave a receipt, and it would then confirm that release.

Earlier programs guessed. An origin that followed a channel believed whatever the channel said, and any other kept a note of a `vouch` that held its own file's time of birth, so that a copy of it did not count. A snapshot of the disk kept that time.
A script showed the result on the release program: `withdraw` exited with 0, the only origin was restored from the night's backup, and a new player installed the withdrawn release.

[The ledger's rules](../docs/spec/games.md#the-ledger) end that: an origin is unsure until it has read its source, and a receipt needs the source to have the change too. This page is about the code around those rules.

## One keeper for each game, outside the peers

| option | verdict |
| --- | --- |
| Each release's node holds the ledger. | A server of ten releases would read each source ten times and sync thirty files for a change. A release that starts after a receipt would begin from its own older state. An origin with no running release could give no receipt. |
| One keeper, and each node acknowledges a change before the receipt goes out. | This was the first design. A node that hashes 40 GB at its start, or hangs on a disk, would hold up every withdrawal. |
| **One keeper, and a node looks for news after it has gathered a turn's input.** | Chosen. A question that arrives after a receipt is gathered after the keeper's change, so its stamp goes by that. It costs one atomic read a turn, and nobody waits for anybody. |

A change is in force at once, and is synced on a thread that lives only while something is unsaved. So a full disk delays the receipt, and not the withdrawal.

A seeder that is given manifests has no keeper for its node. At a fork only an origin's stamp can say which side counts, and a node that holds its own memory already follows that. A following seeder needs the keeper for its list of releases,
and goes over once all its channels have. Without that rule it would stay for good on a side that no command ever folds.

## The note that spares a restart

Without one, every upgrade or crash would need the source to be up, and an origin with no source would need a person.

| where the note lies, and what it holds | what went wrong, or would |
| --- | --- |
| In the state folder, with its own time of birth (earlier programs) | A snapshot keeps that. |
| In `/run`, one for each state folder | An origin that moves to another folder, gives a receipt and moves back finds the old note still right. |
| In `/run`, one for each origin's key and game, with the memory's hash alone | An empty folder on the same machine matches the note of a game with no ledger. That is safe, but makes a "new machine" on one host differ from a real one. |
| **The same, with the boot's id and the folder's path in the hash** | Chosen. The boot's id also covers a `/run` that is on a disk, as in containers. |

A kill between the write of the memory and that of the note would make the origin unsure. So during a save the note names both the old memory and the new one, and the receipt waits until it names only the new.
An unsure origin can give a receipt too, so it empties the note. A user with no runtime folder falls back on `/dev/shm`, in a folder that must be its own.

## Which reads count

- **A channel that is absent counts as read, but only once another has been.** The manual has origins follow a beta before it is made. With every channel absent, a share that is not mounted is likelier than a game with no ledger. A 403 counts as absent, since buckets answer so.
- **A cache that admits its age does not count.** The origin still goes forward by its copy, or a new server behind such a CDN would serve nothing at all. `vouch` makes it sure, so that this is no dead end.
- **A ledger that names a store changes the sources before it is taken.** Otherwise a new origin would become sure by the very cache that the direct URL is there to bypass.
- **The studio's `--out` is a source only if each of the game's served releases has one.** A withdrawal need not be written to another release's folder.
- **At its start such an origin also looks at the sites in `folders.txt`.** If one has withdrawn the release or is missing, they become a source. At first an unmounted site was passed over, since it looks like one that was deleted; that was [a wrong answer](bugs/a-new-origin-passes-over-an-unmounted-site.md).

Reading every second is cheap. A file on a disk is compared with the last bytes, and checked only if it differs. A file of over 32 KiB on the web takes one conditional request on a connection that stays open, where a player's way of fetching takes two requests and the whole body.

## The studio's calls

The first plan named the game by its id in the handshake. But a release from before ledgers names only its signer, so after a handover the origin and the studio work out different ids. Each request now carries the game with its handovers.

An origin that was down cost earlier commands 2 to 8 s for each round of calls. An origin listens on TCP as well as UDP, so a refused connection is a strong sign that none runs. It is no proof, since a firewall may pass only UDP. So the handshake gets 250 ms and three round trips more,
and goes on in the background. A wrong guess costs an exit code of 7, and never a receipt that should not have been given.

These are seconds on loopback with the only origin down, in three alternating runs on a machine with a load of 260. The earlier program is 7b128498's release build, and the new one a debug build.

| the origin's port | `promote` before | after | `withdraw` before | after |
| --- | --- | --- | --- | --- |
| refuses | 2.04 to 2.05 | 0.32 to 0.33 | 7.52 to 7.53 | 0.31 to 0.32 |
| is silent | 2.04 to 2.05 | 3.52, 3.53 and 48.8 | 7.53 | 3.51 to 3.54 |

So `promote` has become slower beside a silent origin. We took that, since a promotion that misses an origin's change makes a fork.
We did not find the cause of the 48.8 s. The disk was shared and busy, and 100 further runs in a folder in memory took 3.54 to 3.62 s.

A wrong guess of ours: a caller dialled again as soon as its link closed. In a test with six callers and a desk with room for four, they pushed each other out in a loop, and a seventh got no answer. A closed link is now dialled only when a request needs it.

Another: a server started a release as soon as any ledger listed it. A seeder hears of a promotion from its neighbours up to 10 s before it reads the channel's file, which has the hint. It looked for the manifest in the wrong place,
and after that failure copied the release from the web, as thousands would have at once. A release now waits up to 2 s for its hint, and the channels are read out of turn.

## One server

`origin MANIFEST` and `origin --follow` were two programs with 1,975 lines in the command's crate. They now share one loop, and differ in a list of releases and in where the files come from.
The rules for telling namesakes, respelled URLs and redirected statements apart went, since the ledger says which game and which state a file is. So did restarting a release's peer whenever it moved from one channel to another, which cut all its links.

`--trust-disk` is off by default. It gains an origin that confirms after a reboot with no source and no person, and brings back the wrong answer above whenever that disk is restored.
