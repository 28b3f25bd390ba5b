# A release as a folder of objects

## The problem

A release was one file, and so was its download. CDNs refuse or do not cache such a file, FAT32 cannot hold it, it cannot be freed as it is applied, and a hotfix shared none of it.
[The design](formats-of-a-live-game.md) chose one file for each generation. This entry has what was decided while building that. Nothing in it was timed.

## Where a short generation lies

| option | what changes | verdict |
| --- | --- | --- |
| Offsets are the running sum of the lengths | A generation's slots are longer than its bytes, so they would reach into the next one. Every offset needs a search. | Not built. |
| **Generations start a fixed stride apart, with gaps** | Only `file_len` needs the table. The store, the spool and the coder are as they were. | Chosen. |

One thing was missed at first: hashing in pieces read from the subtree's offset, which for an object is zero. Every object but the first then failed its last hash. The first test of a save found it.

## When an object gets its name

A follower fetches into the very folder that it, and perhaps a web server, is serving. So coded blocks must never lie under an object's own name.

| option | cost | verdict |
| --- | --- | --- |
| Rename each object as it is decoded | A sync for each, or else a power cut leaves a wrong file under a good name. | Not built. |
| **Rename all at the save** | An unfinished download is hashed again at the next start, as it always was. | Chosen. |

A damaged object is fetched beside the old one, which stays until its replacement is verified.

## Old releases

A player keeps an old release's generations as objects too, named by their subtree values. That deleted the second way of storing a selection, and seven special cases in the download of a file.
An old download is cut into objects from its end, so that it takes no more room. A rewrite in place that an old program began still reads the old file, since it must end with no manifest.

## Freeing

| option | cost | verdict |
| --- | --- | --- |
| Fetch in batches, with a new peer for each | No change to the protocol. But a tenth of the game at a time is ten joins at the origins, and ten idle spells of the line. | Not built. |
| **The node holds a limited number, and is told what it may free** | A state, an input and an output. | Chosen. |

A freed generation cannot be uploaded, so this is only for a disk that is short. A block that comes for it later is judged by the MAC, like one for a generation that was never wanted.
