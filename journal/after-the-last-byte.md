# What follows the last byte

This adds to [Saving the output](saving-the-output.md).

## The problem

A save read the whole patch back after its last byte. The simulator charged that at 8 GB/s, and every benchmark fitted the page cache, so nobody saw it. For 40 GB on a disk of
500 MB/s it is 80 s of every player's wait. An update reads the whole new game. **The limit is one generation's read and one sync,** some tens of milliseconds.

The pace meanwhile assumed 100 MB/s beyond the first 4 GB, and so ended a download of 150 GB 24 minutes early. The studio paid for what players would have sent in that time.

Scenarios now give a disk its speed. Its cache holds a tenth of the patch at any size, since a fixed one would hold all of a shrunken launch.

## What promise 1d demands

"Rot before the save, even in a part already hashed, never reaches the output." Damage comes in two kinds, and the old save met them differently.

| damage | the old save | now |
| --- | --- | --- |
| A write through the file system, by any program, at any moment up to the announcement | Always found. Before the pass, the hash saw it. During the pass, it moved the modification time. | Always found. Before a part's read, the hash sees it. From then until the save begins, the watch does. After that, the time does. |
| The medium changes with no write | Found if it came before that part's read, and the page was not cached. No program can do better than its last read. The first part was exposed for one whole pass. | The same. The oldest part is exposed for one pass by one thread, and at most a quarter and 4 s more. |

So the pass need not *begin* after the last byte. It must only be unbroken, and end with the save. The quarter is for the error of the forecast: with none, a download that ends
a second late would have everything read again. It is the one thing that is looser than before, and an update already let a hash stand for two passes.

## Options

| option | verdict |
| --- | --- |
| Trust each generation's hash from when it was decoded | An hour's exposure, and the bytes on the disk are never read. It breaks 1d. |
| Compare the modification time before each of our writes, and set it back after | Another's write can fall between the two. At 240 writes a second that is about one moment in 40. |
| Keep the last generations in a second file, and join them at the end | The join is a write, and hides another's in the same way. |
| Go by each finished file's times | Exact, and what an update does for the files that it leaves alone. But generations come in random order, so no large file is finished early. |
| Hold a write lease | It needs our reader, writer and lock to be one handle, and it blocks every other reader until we answer. |
| inotify and one handle, as for a pak that is rewritten | The close of ours and of another's merge into one event, and a truncation by name closes nothing. |
| **fanotify, and a read lease at the end** | Each event says whether it is this process's, with no privilege. A mapping leaves no event until it ends, and until then refuses us the lease. |

fanotify cannot tell a process's own threads apart. A launcher that links the library could write to the download unseen, so the watch is off until a program calls `watch_downloads`, as the command does.
Our own writes void their generation's hash on their way to the disk. Network and FUSE file systems are written to from elsewhere, and are not watched.

## When to read

`EarlyHashes` owns no file, so the runtime, the updater and the simulator all run it. It reads whenever the reading that is still owed would take nearly as long as the download has left.
A part is owed again once its hash would be too old at the expected end, so a download that slows down is covered by going round. It goes round at most three times.

Until then it reads the part that has lain longest, for a hundredth of the disk's time. That part is the first to leave the cache, so a small patch shows the cache's speed and a large one the disk's.
The pace is told each second how long the hashing will outlast the download: a whole pass without a watch, and with one half a pass or 20 s, whichever is less.
We first left nothing. With disks of 150 MB/s, most players of `kestrel-20th-due` then saved 3 to 12 s after their last byte, and over half missed the deadline.

## Figures

`bench/last-byte`, with 2,300 MiB at 1 Gbit/s, on a disk that reads about 2 GB/s. One run each.

| seconds after the last byte | before | now |
| --- | --- | --- |
| `get`, a file | 1.15 | 0.08 |
| `get`, a folder | 1.08 | 0.04 |
| `update`, a first install | 3.90 | 0.78 |

In two more such installs, the last check had 8 and 16 MiB left to read, and took 20 ms. The other half second passed before the peer had saved its objects.

With 6,144 MiB at 2 Gbit/s on another machine, by turns, `get` went from 2.56 and 2.89 s to 0.04 to 0.06. **`update` gained nothing there:** 2.01 and 2.40 s before, and 1.09, 2.64 and 2.86 now.
Its whole wait was 29.8 and 31.2 s before, and 29.7, 32.1 and 35.7 now. That machine's host held it up most in the two slow runs, and we did not record where their time went.

In the simulator, `kestrel-20th` with disks of 500 MB/s made its last save at 335.8 s before, and at 332.8 s now, on seed 1.

## What is left

- **Windows and macOS still read what they wrote after the last byte,** though their pace now goes by the disk's speed. On NTFS a handle can be told to leave the file's times alone, and the
  old comparison would then show only others' writes. Wine cannot show whether that holds, so it was not built.
- An update waits until the peer has synced and renamed its objects, though it has applied them all by then.
- A restart hashes all that it finds, and those hashes do not count for the save. A player that crashes in its last seconds reads the patch twice.
  With disks of 150 MB/s, such a player of `kestrel-20th-due` saves at 378 s, for a deadline of 360.
- A rewrite in place lies between an update's download and its check, so such an update checks nothing early.
