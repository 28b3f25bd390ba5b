# Shipping through a store

## The problem

A studio could not ship from an empty runner, or to a bucket. `release --base` and `promote` needed local files, so each job copied the whole bucket down and up again, and [two jobs that overlapped undid a hotfix](bugs/overlapping-jobs-undo-a-hotfix.md).
[The ledger](the-ledger.md) gives a game one state. This entry is about keeping it in a folder or a bucket, and about `init`, `push` and `rollback`. [The manual](../docs/guide/shipping.md) has the result.

## Which buckets

The design rests on a conditional PUT. A first probe raced eight writers through the `object_store` crate, for 1,000 swaps:

| server | swaps lost |
| --- | --- |
| MinIO 2025-01-20 | none |
| SeaweedFS 4.18 | none |
| rclone 1.73.3 | 547 to 618 |
| Garage 2.2.0 | 872 to 874 |

So `init` tests the store: three conditions one after another, and then eight races of eight writers. CI runs MinIO, and rclone as a store to refuse. No cloud's bucket has been tried. The crate's own folder backend has no swap, so a folder has our lock, sync and rename.

With no credentials the crate asks a cloud's metadata address, which elsewhere hangs or reaches a stranger. We therefore find the credentials ourselves, before any client exists, and leave that address to the setting `instance_credentials`. That setting and the web identity have been tested only as far as being chosen.

## Choices

| question | options | choice, and why |
| --- | --- | --- |
| How are the channels' copies written? | overwrite; a lock in the bucket; compare-and-swap | Compare-and-swap, and only by a ledger that follows the copy. An overwrite lets a paused command put an older one back, and a lock needs a lease and a clock. Any command, even `list`, replaces a copy that a killed one has left. |
| One id for a command, or one for each attempt? | | Each attempt. A write that lands late could otherwise not be told from the next attempt's. |
| When does a release go live? | at once; once an origin serves it | It is first listed as served, which has origins fetch it. If no origin that follows the channel answers, it goes live as `pending`, since a game's first push comes before any origin. |
| Two pushes overlap on one channel | the last to finish wins; the later number wins | The later number. The slow one prints `superseded`, which equals running the two in order. |
| A job is run again | refuse; make a second release; compare the builds | Compare. The same build only finishes its promotion. That costs one more hashing, and a forgotten `--version` is refused only after it. |
| Where is a sealed push's key? | a file; derived from the signing key | Derived, since the file would vanish with the runner. Whoever has the publisher's key can therefore read a sealed release. |
| `rollback` is run again | step back again; confirm the same one | The same one, since a withdrawal is for good. It steps back only to older releases, so a channel whose last release was newer and is withdrawn has been rolled back, and the ledger needs no field for that. |

## A hotfix from an empty runner

`bench/store/run.py hotfix` changes one line inside a 100 MB pak of a 3 GB game of random bytes. MinIO and all files are in memory, on loopback, with no origin running. The ways take turns, three times, on 25 cores of a busy machine. The bytes are all that crossed the interface.

| way | time | bytes moved | of the game |
| --- | --- | --- | --- |
| `push`, a `quick` build | 2.7, 2.3 and 2.4 s | 6.0, 5.9 and 7.3 MB | 0.20 to 0.24% |
| 7b128498: `rclone copy` down, `release --base`, `promote --copy`, and up | 7.3, 7.7 and 7.7 s | 3,011 to 3,013 MB | 100.4% |

Loopback flatters the earlier way: at 1 Gbit/s its bytes alone take 24 s. The first push took 15.6 s.

## A long history

The aim was that no command is more than twice as slow with 5,000 releases as with five. The first two tries missed that, and [the third](#a-third-try-in-place) meets it with no margin. The ledger then has 785 KB, and each change writes it whole, to the store and to every copy.

`bench/store/run.py history` runs each command nine times on each ledger, in turns, against MinIO in memory, with two channels and one origin. The old releases are entries with no files. These are medians in milliseconds, for five releases and then for 5,000. The load average was 180 to 440 on 32 cores, so ratios near 2 are within the noise.

| command | at first | with deltas to origins | and copies known by their ends | and trees built in one pass |
| --- | --- | --- | --- | --- |
| `list` | 9, 19 | 9, 19 | 11, 24 | 15, 29 |
| `push` | 1,318, 1,700 | 1,281, 1,388 | 1,333, 1,552 | 1,331, 1,538 |
| `promote` | 48, 357 | 45, 89 | 50, 107 | 55, 122 |
| `amend` | 44, 333 | 46, 82 | 47, 117 | 54, 111 |
| `renew` | 20, 313 | 20, 57 | 29, 74 | 51, 76 |
| `repair` | 21, 308 | 20, 43 | 29, 75 | 42, 64 |
| `unlock` | 44, 350 | 44, 86 | 52, 108 | 53, 119 |
| `withdraw` | 45, 352 | 44, 95 | 49, 114 | 55, 103 |
| the worst ratio | 15.9 | 2.9 | 2.6 | 2.2 |

- **Deltas gained 260 ms on every change.** We had expected the bucket to be the cost, but it was handing the ledger to the origin over a new link. It now goes as a zstd frame against the one that the origin has just reported.
- **Knowing a copy by its last 256 bytes gained no time that shows here.** It spares each command 785 KB for each channel, which only a real line would feel. We could not add a delay, since the machine had no `netem`.
- **Building the trees in one pass** removed insertions that were about 15% of `list`'s processor time by `perf`. That is lost in the noise too. The rest is page faults, copying and hashing.

What was left was 15 to 70 ms.

### A second try, with the player's commands

`perf` and `strace` showed the same work being done again:

| cause | change |
| --- | --- |
| An update read and hashed its profile, which holds the ledger, 20 times. | It reads the first 32 bytes, and keeps the profile while that hash stays. |
| It parsed the ledger in its peer's state up to seven times. Only the last ledger that had been checked was remembered, and only while somebody held it. | Eight are remembered, and the last two from our own disk are held. |
| Each parse built two trees, and each draft copied them. | The history and the tables are sorted lists. The history is read in one piece, and a draft shares a table until it changes that. |
| serde wrote a memory's ledger a byte at a time, and a channel's file was copied three times. | One piece, and one copy. |
| `amend` took 5,000 page faults. | Short commands reuse freed blocks, as peers did. |

These are medians of nine, in milliseconds, for five releases and then for 5,000. The four runs of `bench/store/run.py history` shared four cores, on a machine with a load of 60, and each ran once. Single times vary by a third.

| command | bucket, before | after | folder, before | after |
| --- | --- | --- | --- | --- |
| `list` | 10, 22 | 11, 21 | 6, 17 | 7, 14 |
| `promote` | 44, 95 | 52, 81 | 23, 60 | 23, 57 |
| `amend` | 45, 94 | 46, 88 | 22, 57 | 21, 49 |
| `renew` | 24, 54 | 27, 56 | 21, 45 | 19, 35 |
| `repair` | 35, 63 | 42, 57 | 21, 41 | 17, 35 |
| `unlock` | 53, 98 | 47, 83 | 27, 62 | 29, 49 |
| `withdraw` | 51, 93 | 45, 84 | 30, 62 | 26, 53 |
| `update`, with nothing new | 44, 83 | 39, 68 | 17, 48 | 17, 35 |
| `status` | 35, 66 | 37, 58 | 11, 38 | 9, 21 |
| `verify` | 35, 60 | 35, 51 | 7, 28 | 6, 18 |
| the worst ratio | 2.25 | 2.09 | 3.96 | 3.22 |

**The aim was still missed.** The changes were not timed one by one. In a simpler loop of 22 runs, a build without the two held ledgers gave 18.5, 46 for `update` in a folder, so those may have gained 10 ms there.
We had guessed that the trees were most of the cost, but the studio's commands gained only about 10 ms, which is near the noise.

`verify` still met up to four different ledgers: the profile's, its peer's, the channel's, and the one beside the manifest. Each costs 2 to 3 ms to read, hash and parse, against 6 ms for the whole command.
A change still wrote the ledger five times to the store and three times to each origin's disk, and each of those is hashed. Hashing one should take only about 0.3 ms, so reading the releases in place, with no parse, should bring the player's commands near the aim.
The studio's need a smaller ledger.

### A third try, in place

A fresh buffer for one ledger costs 0.24 ms in page faults, and a second read into it 0.05 ms. Parsing was about a quarter of `verify`, by `perf`, and the rest was spread over hashing, copying and faults. So no one change could do it.

| cause | change |
| --- | --- |
| A parse made 5,000 entries with a string each, and a signing wrote them out again. | The releases and the history stay in the file's bytes, with an index of where each release begins. A signing copies them in one piece. |
| postcard reads numbers and keys a byte at a time, about 80 ns for a release. | A reader of our own takes eight bytes at once. A test compares it with postcard's on damaged rows. |
| A folder hashed each copy before and after every swap. | A folder's version of a file is its content, which is compared in short steps. |
| zstd searched both ledgers to make an origin's delta, and each end hashed both. | A ledger's parts keep their order, so the delta is runs of equal bytes. A ledger is named by the hash that it has already. |
| A memory was hashed at each read, and files were read into growing buffers. | The last two memories are known by their bytes, and a buffer has its file's size. |
| `list` sorted every release to show twenty. | It selects them. |

No stored format has changed. These are three runs of `bench/store/run.py history`, with five rounds each, by turns on a quiet 32-core EPYC, in `quick` builds of 5506da18 and d38417bb. Each cell has the three ratios of 5,000 releases to five.

| command | bucket, before | after | folder, before | after | folder, ms after |
| --- | --- | --- | --- | --- | --- |
| `list` | 1.69, 1.76, 1.81 | 1.52, 1.56, 1.49 | 1.91, 2.29, 2.35 | 1.59, 1.57, 1.56 | 7, 11 |
| `promote` | 1.81, 1.60, 1.20 | 1.69, 1.63, 1.35 | 1.56, 1.86, 1.81 | 1.22, 1.07, 1.00 | 40, 42 |
| `amend` | 2.31, 1.59, 1.69 | 1.62, 1.91, 1.70 | 1.46, 2.26, 1.66 | 1.86, 1.24, 1.21 | 33, 43 |
| `renew` | 1.96, 1.82, 1.77 | 1.63, 1.71, 1.66 | 1.84, 2.08, 2.05 | 1.60, 1.43, 1.59 | 20, 32 |
| `repair` | 1.46, 1.48, 1.45 | 1.31, 1.24, 1.30 | 2.16, 1.92, 1.83 | 1.47, 1.45, 1.39 | 17, 24 |
| `unlock` | 1.68, 2.08, 1.61 | 1.42, 1.74, 1.28 | 1.51, 1.98, 1.26 | 1.07, 1.20, 1.70 | 38, 43 |
| `withdraw` | 1.57, 1.69, 1.87 | 1.33, 1.51, 1.20 | 2.17, 1.96, 1.55 | 1.61, 1.68, 1.48 | 26, 38 |
| `update`, with nothing new | 1.14, 1.63, 1.64 | 1.41, 1.52, 1.44 | 2.32, 2.23, 2.00 | 1.94, 1.63, 1.85 | 17, 32 |
| `status` | 1.57, 1.63, 1.53 | 1.43, 1.47, 1.38 | 2.08, 1.95, 1.78 | 1.63, 1.43, 1.45 | 16, 23 |
| `verify` | 1.68, 1.59, 1.55 | 1.42, 1.39, 1.51 | 2.47, 2.61, 2.44 | 1.95, 1.90, 1.99 | 9, 18 |

`push` waits for the origin's poll, so its ratios scatter: from 0.48 to 1.46 after, and up to 3.45 before. An update to a new release stays at 1.0. With five releases, the times are the same within the noise.

The changes were not timed one by one. Without the reader of our own, a busy core gave 9.9 ms for `list` in place of 13.9, and 14.1 for `verify` in place of 17.2.
Mapping a buffer's pages at once, or as a huge page, saved only 0.07 to 0.1 ms of the 0.24 in a test in C, and was not built.

`verify` in a folder has no margin. It still reads six files with a ledger in each, and checks up to three different ledgers. A smaller ledger would help most: the history and the signer's key are half of each release's 158 bytes.

## What went wrong

- A lost swap counted as a success if its change was in the history. A renewal adds no change, so one that had been overtaken passed for done. The routine's first unit test showed it.
- MinIO refuses a swap without reading its body, which can reset the connection, and the crate does not repeat a conditional write. `init` then called a sound store down. We repeat it ourselves, which the condition makes safe.
- A push took its number when it started, and its base when it entered the ledger. One that finished in between made the number too low. The number is now drawn on entering, above every other.
- With the store down, the manual said to give `withdraw` the channel's URL, which is down too. It now changes the ledger that the origins hold.
- The random histories gave `withdraw` an option that it lacked, and took the refusal for an allowed outcome, so at first they tested no withdrawal. They now count confirmed ones.
- Of 2,000 fresh histories that were planned on df481c7c, twelve batches of 100 held. Then the machine's load rose to 640, and five more batches, at idle priority, had about 40 failures, nearly all of them deadlines. Four of those batches were stopped. One failure showed [a false exit code](bugs/exit-13-says-unchanged-of-an-updated-game.md), which the quiet runs had never met.
