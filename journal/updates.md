# Updating an installed game

## The problem

A studio tried `get` on 923 MB of game data of which 17 MB had changed. It fetched 935 MB beside the installed game, where rsync moved 18.5.
[docs/updates.md](../docs/guide/installs.md) describes what we built. All times below are from a machine that other work kept at a load of 75 to 110 on 32 cores.

## One patch, or a swarm for each payload

A release has a whole build and several deltas. We weighed two ways to carry them, on paper, and built only the second.

| | a patch and a swarm for each payload | one patch, of which a player wants some generations |
| --- | --- | --- |
| MAC masks | must name the payload, or forgeries pass | differ already, since they name the generation |
| tickets and expulsions | a proof must cross between swarms, with the other payload's manifest | are shared already |
| one port and pacer, mirrors, withdrawal | need code for each | work already |
| repair with two generations | needs a wanted set as well | is a wanted set |
| neighbours | all want the same blocks | must be sorted by payload |
| padding | none | under one generation for each payload but the last |

The second needed a state in the inventory, a byte in `Hello` and a filter on introductions. One thing did not come free: senders favour whoever expects
the longest wait, which would hold a small update back until the new installs had caught up. A player therefore states its wait as if for the whole patch.
Several *releases* on one port still needed `Network::join`, which tells swarms apart by their protocol name.

## Pieces known by their hashes

We started from a design with three paths: apply a delta, install the whole build, and heal. Instead, the manifest lists the hash of every piece, the whole
build is the delta from an empty build, and an update is one loop: hash the disk, plan for the missing pieces, and stage them. Installing, repairing, resuming
and coming from an unknown version are then the same code, and staging and committing need no journal.

The price is that every update hashes the whole install, which is also what finds a flipped byte. To hide that, the recorded version's delta is fetched meanwhile.

## Sizes

`bench/updates/pairs.py` runs the real commands. MB, from an old version to the next; the last three are Debian's game data, from bookworm to trixie.

| | build | whole build, compressed | **our delta** | our manifest | HDiffPatch, whole tree | xdelta3 |
| --- | --- | --- | --- | --- | --- | --- |
| panda3d | 193.5 | 60.8 | **5.18** | 0.07 | 5.2 | 12.4 |
| PySide6 | 201.3 | 66.1 | **14.34** | 0.13 | 13.9 | 22.9 |
| panda3d as a tar | 194.1 | 60.3 | **5.13** | 0.03 | 5.1 | 10.4 |
| panda3d as a zip | 65.1 | 65.0 | **34.49** | 0.02 | 34.3 | 34.8 |
| Freedoom 0.12.1 to 0.13.0 | 57.6 | 20.5 | **6.09** | 0.01 | 5.12 | 7.05 |
| Wesnoth 1.16 to 1.18 | 166.3 | 128.5 | **61.22** | 1.06 | 61.03 | 66.07 |
| Warzone 2100 4.3 to 4.5 | 289.3 | 254.8 | **146.76** | 0.05 | 145.91 | 147.52 |

The rivals' figures for the first four are from an earlier study of the same pairs, and include no list of files. The swarm adds 0.7% to ours, which puts
Warzone's zip archives just above xdelta3's file. No tool here sees inside compressed entries. Freedoom is our worst, at 1.19 times HDiffPatch.

**Why our own matcher.** In that study, zstd with the old bytes as a prefix gave 7.4 MB for panda3d, `qbsdiff` 6.7, and `bidiff` 5.8 in 516 s. We found no
HDiffPatch for Rust. So zstd compresses, FastCDC finds which parts of the old build a segment resembles, and about 170 lines of ours find the covers. We
expected to need a suffix array, and two hash tables turned out to do as well. Varying one setting at a time (panda3d, PySide6):

| setting | MB |
| --- | --- |
| as chosen, before the change below | 5.05, 14.16 |
| enter every position, or every fourth | 5.05, 13.91 in twice the time; 5.11, 14.36 |
| try 96 candidates, not 24 | 5.04, 14.06 |
| a cover must gain 3 bytes, or 10, not 6 | 5.09, 14.18; 5.09, 14.36 |
| a wrong byte counts double | 5.16, 14.13 |

A test then showed that an asset replaced by another of the same size stayed inside one cover, as corrections against unrelated bytes, which cannot be
compressed. Ending a cover at such a gap costs 1 to 3% on code. We kept it, since a pak's worst case is far worse than that.

**Applying**, at 100 Mbit/s, took 39 to 64 MiB and ended 0.1 to 1.1 s after the download. At low priority on the loaded machine it once took 5.4 s. A small delta's
download lasts until the next key, up to 5 s, whatever its size.

## Rewriting a pak in place

Segments overwrite each other's inputs, and no safe order need exist. The plan was to break the cycles when making the release, by sending some bytes as literals.
But those bytes would take the player's disk too, besides being downloaded, and the order would be wrong for a damaged or half-staged install. So the player copies
blocks to a stash before overwriting them. Any order is then right, and the order decides only the stash's size. As a share of a pak of 8,000 pieces:

| the pak's change | front to back | least growth first | oldest stashed block first |
| --- | --- | --- | --- |
| scattered insertions | 1.1% | 0.4% | 0.4% |
| one insertion of 5% | 5.4% | 0% | 0% |
| halves swapped | 50% | 0.4% | 0.4% |
| halves swapped, and an insertion | 50% | 10.8% | 0.8% |
| rotated by a third | 30.5% | 11.4% | 4.9% |
| 5% of the assets moved | 1.5% | 3.0% | 1.9% |
| all assets shuffled | 26.3% | 7.1% | 13.4% |

We wrote "least growth" first, and wrongly thought that it would keep the stash bounded. Neither rule always wins, so the player works out both and takes the smaller.
A shifted segment reads its own place, so nearly every byte is written twice. Skipping that would mean downloading again after a crash, which a withdrawal can forbid.

`bench/updates/large_pak.py` changes 1% of a pak, insertions included, with six threads at low priority and the files in memory. **The two large paks were nine
tenths holes**, to fit the machine. That flatters the time to compress, and a real disk will take longer to rewrite.

| pak | release | its memory | delta | spare disk | update's memory | ready after the download | one flipped byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 GB, solid | 31 s, 104 CPU-s | 652 MiB | 30 MB | 173 MB | 46 MiB | 5.4 s | one generation |
| 20 GB | 690 s, 447 CPU-s | 870 MiB | 195 MB | 388 MB | 77 MiB | 54 s | one generation |
| 40 GB | 706 s, 864 CPU-s | 926 MiB | | | | | |

## Crashes

The [crash tests](../docs/hacking.md#faults-and-attacks) found one fault. Files that were staged beside a pak were synced only at the commit, so a power cut during the rewrite
lost them, and the update then needed the network while the game was unplayable. Everything staged is now synced before the first byte is overwritten.

`bench/updates/crashes.py kills` had `strace` kill the real program at each of 1,119 writes, syncs and renames, staged and in place. Every run resumed to the right tree
with its saves. Two more calls were not reached, since the peer's own vary from run to run.

## Files that change after the survey

An independent check found that an update lost players' files. We had assumed that the survey before the commit was recent enough. But it reads back the whole
stage after it has hashed the install, which takes minutes, and a rewrite in place was decided before the download and never questioned. A file that was edited,
replaced, hard-linked or turned into a link meanwhile was overwritten, also after a kill. The crash tests missed it, since their player never acts during an update.

Now one function, `survey::is_unchanged`, is asked just before each file is replaced, removed or moved to the stage. If it says no, the update goes round its loop
again, which is safe halfway through a commit for the same reason that a crash is. We weighed these on paper:

| option | verdict |
| --- | --- |
| Survey once more before the commit. | It only moves the window, since a survey is slow. |
| Check all paths once, before the first change. | Syncs and thousands of renames still follow. We do it as well, because the game then stays playable during the next survey. |
| Compare only length, times and inode. | A write can hide in one step of the clock, and an install that was copied after a crash has new inodes. |
| Compare those, and hash the file again if they cannot vouch for it. | Chosen. The rewrite's journal therefore holds each pak's hashes. |

The seven tests in `install/tests/meddling.rs` all failed before the change. One has a case that the check had not tried: a pak's folder is moved away and
replaced by a link, which changes nothing about the pak itself. The window that remained [has since been closed](bugs/update-lost-a-write-before-its-rename.md).

## A launch

`scenarios/update-100.toml` has 95 players and five attackers on kernel-shaped links, and a 64 MiB game. Median and longest waits in seconds, with seed 2:

| players | as a release | shipping the whole build (`--no-deltas`) |
| --- | --- | --- |
| 57, from a version that differs by 8% | 3.6; 5.2 | 19.2; 20.4 |
| 24, from one that differs by 25% | 5.7; 7.6 | 19.0; 20.0 |
| 11 new installs on fibre and cable | 10.2; 10.4 | 19.4; 20.3 |
| 3 new installs on slow lines, which their downlinks bound | 20.0; 20.1 | 19.7; 20.0 |

The medians are those of the cable players in each row. Over eighteen runs, the median of all players was 2.6 to 5.6 s.

Two of the first six runs broke promise 3b: a player fetched a suspended culprit's proof about 3 s after its call, not within 2. In the one that we traced, the call was
made within 4 ms of the suspension. A call that was accepted just before it was simply closed, and such a caller's proof is now fetched too.
**One of the twelve runs since then broke 3b in the same way**, on a slow line, by 1.3 s. We had not kept that run, and seven kept ones did not repeat it, so its cause is not known.

## Left undone

- A download is one file for one set of generations. If a later plan needs one more, what was fetched and not yet applied is fetched again.
- A source's hint of what it has not yet sent goes through the whole patch, so it is of little use to the players of a delta.
- The lab's bound knows only one size of download, so the score of an update is against shipping the whole build. The simulator has no installs.

## An edited pak is never rewritten in place

At first any file that was mostly the game's could be rewritten in place, so that one flipped byte in a 20 GB pak was mended with no spare disk.
An independent check put a 4 KiB mod into a 260 MiB pak, and the update destroyed it with 100 GB free. No hash can tell a mod from damage, and
promise 1f forbids the loss. So only a file that is exactly some version's is now rewritten in place. Any other is repaired in a copy and set aside,
which needs room for that copy. The times for a flipped byte above are from before this change. Keeping only the overwritten pieces would
give both the small disk and the promise; that is not built.

## A hard link is not an edit

An update hashes a file again before it replaces it, and then checks that the file did not change behind the hash. That check compared change times.
In `update-100` the installs share their old files by hard links, so each player's commit moved that time for all the others. On four seeds, 25 of 380 players
planned three times and gave up, with their installs intact. The unit tests and the fault scenarios had passed, and nobody had run that launch since the check was added.

The check now compares identity, length and modification time. It therefore misses a write that lands during the hash and then restores the modification time.
With it, all 380 players finished on the same four seeds and every promise held. The median waits were 2.5 to 2.9 s.
