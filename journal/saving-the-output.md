# Saving the output

> **Partly replaced.** The last hashing now [ends with the last byte](after-the-last-byte.md).

## The problem

The output must never be wrong, even if the disk rots in a part that was hashed a moment ago (promise 1d), and it
must be synced before it appears. Yet the save is on every player's critical path, and comes at the peak of its memory.

## Noticing a write during the hash

Each generation matched when it was decoded, but that may be an hour ago, so the save hashes everything again. That
still leaves the time between hashing a part and the rename.

| option | verdict |
| --- | --- |
| copy to a fresh file while hashing | needs a second 40 GB, and the copy can rot as well; not built |
| compare the change time before and after | file times move in steps (2 s on FAT), so a write can hide in the step of our own truncation; Windows' is not exposed |
| the same, after waiting out one step | adds that wait to every save; not built |
| **set the modification time back 3 s, then compare both times** | any write moves it forward, with no wait |

The time is compared under the lock that guards the rename, and once more just before the save is announced, since
syncing the folder takes a while. A unit test strikes at every step of a save in turn; with the comparison removed,
it fails. The name is checked too: a rename moves whatever has that name, not the file that we hashed.

Rot that no write caused, in the medium itself, moves no time. The hash catches it if it came first and the page
was no longer cached. Otherwise nothing here can, until the file is next read from the disk and hashed.

## Speed and memory

Each decoded generation starts its own write-back, so the last sync has little left to do, and it runs while other
threads hash. The first version (commit 51a046a) read a whole generation into each hashing thread. To stay within
8 to 16 MiB it could afford only two threads for 8 MiB generations, and they still took a player past 64 MiB.
Since 565837b a thread hashes 128 KiB at a time, so eight threads cost 1 MiB.

One origin and three or four players on loopback, with rate limits. Three alternating runs of each on a shared,
heavily loaded 32-core machine, the file in the page cache. The time runs from the last decoded generation to the
`saved` line of the record, and is the players' median; the memory is the largest player's peak.

| patch | | save, ms | peak, MiB |
| --- | --- | --- | --- |
| 1 GiB, 8 MiB generations | whole generations | 199, 184, 199 | 66, 64, 65 |
| | **pieces** | 81, 87, 93 | 50, 48, 51 |
| 256 MiB, 2 MiB generations | whole generations | 26, 45, 26 | 44, 43, 41 |
| | **pieces** | 51, 19, 55 | 37, 35, 36 |

At 256 MiB the times show no gain: they scatter more than they differ. A patch larger than the page cache is read
from the disk once more, at the disk's speed; that has not been measured.

## Taking the output away

A repair must never be written under the output's name. A save runs on its own thread, and asks whether it is still
wanted each time it takes the lock to truncate or rename. Calling it off sets that flag, takes the lock, and renames
the file back if the save got there first. The folder is synced before the peer goes on, so that a power cut cannot
bring the old name back. That is the only sync on the peer's loop, and it happens only after rot.
