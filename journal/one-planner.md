# One planner for an install, and a quick update in twice the time of `find`

There were three aims. One pure function should choose an update's steps, `install/` should be a quarter smaller, and `update --quick`
with nothing to do should take at most twice as long as `find`. The first and the last were met. **The second was missed: the installer has grown.**

## The planner

### The problem

An update was `Job::converge`, a loop with four variables of its own, inside three retries:

| layer | tried again after |
| --- | --- |
| `Stages::stage` | counting the player's limit from the start |
| `Stages::with_room` | deleting objects that were kept for others |
| `make_room_by_either_route` | going back to deltas that had been given up as lost |

Fetching had a second loop, and weighing and finishing each had a copy of the way in. `Job` had 18 fields, which told these apart, and methods in 32 files.
No file showed in what order things happen, or that a run ends.

### What it is now

`planner::next_step` takes the record, the findings of the last scan, the target and what the run has done so far. It returns a `Step`, and the three retries are steps too.
`Update::run` is the one loop, for all four goals. What the steps share is an `Install`, which has eight fields and all its methods in one file. Every rule is a function of it,
in the file of its job. Stages of parts are still a plain loop around that, since each is a new target and no retry.

A test walks every state of the planner, with every scan and every way in which a step can end: 19,056 states for an install, and 9,720 for the other goals.
It finds no circle but for pauses and changes of route, and at most 123 steps. It also checks that nothing is committed that is unread, or withdrawn unless the update is partial.
That check and an assertion have replaced the type `Verified`.

The findings are not the whole scan. Comparing a scan with a release reads the disk in three places: a file of a build with other pieces is hashed again, a link is followed, and a folder in the way is listed.
To read all that beforehand would hash a game twice whenever the length of its pieces changes. So `Compare` is a step, and the planner sees its result.

### Showing that nothing else changed

Every change to the disk passes one gate. A temporary hook wrote down each update's changes, syncs and result, for all tests of installs but the crash sweeps.
Of 13,164 updates, **13,110 made the same changes in the same order** before and after. Across the change before it, which should alter none of them, 27 differed. The differences that we traced were these:

- A fetch and a weighing now sync `set-aside` first, as an install does. Both could take a commit back without that.
- A weighing notes files' times, which the stage after it did.
- A fetch that has freed a withdrawn pre-load starts again from its admission.

One thing costs more: if a delta is lost and the whole build does not fit, the game is scanned once more.

The crash sweeps and the model's stories are as they were. Of about 2,350 fresh seeds in each of the model's seven kinds of story, four failed, by [three faults](bugs/an-update-was-taken-back-to-a-wrong-tree.md) that the old code has too.
A first fix then failed two of about 2,250 further seeds, in the three cheapest kinds, and was mended.
**The aim of 5,000 fresh seeds on the last code was not reached.** A seed takes about 2.5 s of a core for all seven kinds. At one failure in about 750 seeds so far, more faults of this sort are likely.

## The size

The count is every line under `install/`, outside `tests/`.

| | lines | of code | comments | imports | files |
| --- | --- | --- | --- | --- | --- |
| `7b128498` | 11,754 | 8,559 | 1,335 | 784 | 72 |
| `8d381e4a` | 12,363 | 8,989 | 1,402 | 842 | 78 |
| with shared objects and the first quick update, `5dcb9c37` | 12,688 | 9,206 | 1,463 | 857 | 79 |
| with the planner and the rest | 12,686 | 9,133 | 1,479 | 901 | 76 | |
| the aim | 8,815 | | | | |

**We guessed wrong about where the lines were.** A review put the gain of one record and one planner at 3,000 lines. After reading every file we expected 1,300. Rewriting the 32 files took out 63, with the step for a quick update added meanwhile.
The retries and the second loop were about 60 lines, and a planner that names its states takes 247. `duplicates` finds no logic that is written twice. What is left is rules:

| lines | for |
| --- | --- |
| 1,578 | planning by chunks, and running that during the download |
| 1,511 | the disk, the notes and the record |
| 1,264 | choices of parts, pre-loads and fetches that later releases take over |
| 1,093 | telling the player's files from the game's, with links, spellings and modes |
| 1,056 | the planner, the loop and the stages |
| 984 | scans |
| 927 | pins, ledgers, other games and steps back |
| 876 | fitting a short disk |
| 809 | rewriting in place |
| 714 | updates that were cut short |
| 693 | `status`, `verify`, `installed`, reports and tidying |
| 479 | early hashing, and deadlines |
| 337 | the commit |
| 315 | earlier formats |

The guesses that a signed ledger could replace are about 300 of those lines, in `same_game`, `order` and `fetched`. An install of a channel [already goes by the ledger](an-install-follows-the-ledger.md) first.
But a bare manifest has no ledger, and is a documented way to ship, so none of them can go.

A quarter means dropping features. Rewriting in place, short disks, early hashing and all of parts and pre-loads together have 3,400 lines, which is still not enough.
Each keeps a promise on disk space, time or a player's data, so we kept them. Shorter imports or wider lines would only change the count.

## The quick update

The game has 200,000 files of 2 KiB, in about 420 folders on ext4, and their metadata is cached.

### The limit

`find -size` looks at each file once, in 0.33 to 0.37 s on one core. An update must do that too, and can share it among cores. Before that it must check the signature of a manifest of 6.7 MB,
decode its index, and hash a record of 17 MB, which is about 0.15 s on one core. On three cores the floor is so about 0.3 s.

### Where the 13 s went

`strace` counted 2.4 million looks, 800,000 opens and 200,000 syncs. The record was decoded, and all its paths checked again, by everything that wanted one field of it.

### What each change gained

These ran on three cores of a busy machine, one to five times each. The first three rows are for a first release. The others are for one with a delta, as a live game has.

| change | seconds |
| --- | --- |
| at first | 13.4 |
| Decode only the record's head where that will do. Look at files on threads, and not again if the scan has found just what is on record. | 4.6 |
| Skip the syncs of files that an update has synced. | 1.3 |
| the same program, with a delta | 1.8 |
| Compare each file with the record as it is looked at, and build no scan. Share the release's build with the record. Read 4 KiB of both copies for the head. | 1.1 |
| Check an old build only in the folders where it differs, and check that the whole build has every chunk by ranges and not by a set. | 0.8 |
| Check paths without copying them. Don't work out the note for sealed releases again. | 0.6 |

`bench/install/many_files.py` then ran both programs by turns on a quiet machine of 32 cores, of which an update uses up to six.

| seconds | `8d381e4a` | `d445dced` |
| --- | --- | --- |
| nothing to do, with `--quick` | 20.5, 17.7, 17.3, 15.3 | 0.78, 0.71, 0.57, 0.68 |
| its processor time | 27.4, 24.2, 23.6, 21.1 | 1.44, 1.31, 1.15, 1.28 |
| `find -size`, in the same turns | | 0.61, 0.57, 0.56, 0.43 |
| a quick hotfix of four files, once | 19.4 | 4.8 |
| a full check of a copied game, once | 22.3 | 17.0 |

Games of paks are no slower. `bench/install/run.py --game-mib 1536 --repeats 2 --level 3` ran three times on each commit, by turns:

| seconds | `8d381e4a` | `d445dced` |
| --- | --- | --- |
| a first install | 2.50 to 2.94 | 2.54 to 3.05 |
| a hotfix to a script | 0.82 to 0.89 | 0.81 to 0.98 |
| a hotfix to a pak | 0.95 to 1.01 | 0.88 to 0.96 |
| the same two with `--quick` | 0.11 to 0.12, 0.21 to 0.28 | 0.11 to 0.12, 0.22 to 0.23 |

### Skipping the syncs

A game that was [copied with its record](bugs/update-did-not-sync-unchanged-files.md) must be synced before it is called ready, and [one `syncfs` will not do](bugs/many-files-were-not-synced-on-fuse.md). We weighed three proofs that it has been.

- **A file's change time is earlier than the record.** That needs no note. But a run may rewrite the record of a copy and die before it syncs, and the copy then passes.
- **A note of each file,** as Windows has. It would take 6 MB, and a lookup for each file.
- **One sum of the hashes of every file's number and change time,** in that same note. No program can set either. We took this. One changed file has all synced again, once.

The sum counts only for a quick update, for 1,000 files or more, and where times are finer than FAT's. Folders, links and empty files are synced if they have changed since the note.
On Windows a quick update now trusts its note of each file, and still builds a scan. That was not timed.

### What stands in the way

Decoding the index takes about a third of what is left, on one core, before the first look can begin. To overlap the two, the looks would have to start from the record before the release is admitted.
On one core the update takes about as long as its processor time, which misses the aim. A game that has a file at a dropped path, or a program that the player has marked, takes the scan.

A quick hotfix is spread thin: 37% in looks, 12% in planning over every file, 8% in comparing the games, and 7% in the record. Two of its five passes of looks were for staged files
that could not be there, and the stage is now listed instead.
