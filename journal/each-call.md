# Failing each call, and cutting the power at each step

## The problem

`tools/independent-check/situate` draws 150 of the calls of an update and of a repair, and leaves out a first download, a source's repair and a withdrawal. It also
uses `strace`, which counts calls for each thread and does not join a name to the open folder that it is in. So nothing showed that each call had failed once.

## What was done

`tools/each-call/run` holds every system call on a peer's files with seccomp, and names it by its kind, its whole path and its number. A run with no fault gives the
list. Each call then gets a trial of its own, on a new ext4 disk on a loop device:

| fault | at | what happens |
| --- | --- | --- |
| `fail` | every call | it gives EIO, the run goes on to its end, and then the power is cut |
| `cut` | every call that changes something, but for `open` | the program is killed before it, and the power is cut |
| `cut-after-names` | the same | the same, but another program's sync has just committed all names |

A power cut is ext4's shutdown with no flush. Afterwards nothing of the player's may be lost, no output may be torn, whatever was called whole or withdrawn must be so, and
the next run must finish. A run need not make the very calls of the one before, so the tool counts the trials that met their fault.

## Commands

```sh
cargo build --profile quick
tools/each-call/run target/quick                  # as root; name jobs after the folder to run only those
tools/each-call/rot-or-edit target/quick
MODEL_SEEDS=3100000..3105000 cargo test -p patchswarm-update --lib model
MODEL_SEEDS=3200000..3205000 cargo test -p patchswarm-runtime --lib patch::tests::model
```

## Results

All ran on a machine that other work kept at a load of 100 to 300. The first five rows ran at `223af2b`, and the others with the fixes that this work led to.

| job | failed calls | cuts | cuts after names | broken |
| --- | --- | --- | --- | --- |
| `get-file` | 570 of 574 | 237 | 237 | none |
| `get-folder` | 638 of 643 | 248 | 248 | none |
| `repair-file`, `repair-folder` | 972 of 979 | 225 | 225 | none, but see below |
| `withdraw` | 22 | 5 | 5 | none |
| `withdrawn-origin` | 82 of 109 | 18 of 22 | 18 of 22 | none |
| `seeder-file`, `seeder-folder` | 981 of 1,002 | 185 | 185 | none |
| `update --every 40` | 1,327 of 1,343 | 297 | 297 | none |

"570 of 574" means that four trials never came to their call. An update makes 6,780 calls, most in long rows of like reads and writes. Of those the first eight and every
fortieth were tried, and every sync.

**What it found**, in a seeder's repair: [a failed sync](bugs/a-failed-sync-of-a-claim-ended-a-source.md) gave exit 5, and so did every start after 6 of 160
[power cuts](bugs/a-power-cut-emptied-a-repairs-record.md). Both are mended.

**The judge was changed once.** It first asked for a whole copy of an edited file, and two trials of the repairs failed that: after a failed `statfs` only the damaged part is
kept, as the manual says. It now accepts either, and both trials hold. A first try of `update` was spoiled by a time limit that ended its origin, and two more were given up unfinished as the code changed.
A second reader found the judge looser than it need be: it accepts the partial copy in every trial, and passes a trial that never met its fault.

**It was then tightened.** The partial copy passes only after a failed `statfs`. The next run must exit with 0, the player's save must be in its place with its bytes, a seeder that hangs is
killed and not stopped, and a panic is a breach. An update's link must be the old or the new one, and its record may call ready only a version that is whole. A call that does not come is tried five times, then
named, and the tool exits with 3.

With `--every 40`, on the programs of `89e6924`, 4,964 of 5,057 trials met their fault and none broke. Of the other 93, 37 were calls that only some runs make: a later write of `resume.json`, or a second reading
of an update's files. But 56 named a withdrawal's files by a patch that differs in each trial, so an origin's writing of a statement had never met a fault. With that mended, all 228 trials of the two
withdrawals met theirs, at `dfc1792`. Eight broke: since [a later fix](bugs/a-full-disk-stopped-a-withdrawal.md), `withdraw` exits with 0 when an origin has confirmed, though it says that its file is `unwritten`.
That is what the manual promises, so in such a trial the judge now requires the origin to refuse at once, and a second run to write the file. All then held.

**The models.** All four kinds of the model of `get` and of a source's repair passed seeds 3200000 to 3204999. All five kinds of the update's passed 3100000 to 3104999 twice: with the fix for
[an untouched game](bugs/an-untouched-game-counted-as-begun.md), and again with those that followed it.

**The scripts that first showed the bugs** of files and of Windows: 29 of 31 say mended, and two could not set up their case. One expects a running game to pass though Windows has never
flushed its files, which [is now refused](bugs/update-did-not-sync-unchanged-files.md). The other reads a path in the moment of the commit at which it is absent. With the game first checked under
Wine, and that read tried again, both say mended.

**Calls that only some runs make** kept the tool from ever exiting with 0. It still tries each five times and names it, but fails for it only if eight further runs with no fault all make it.
With `--every 40`, on the programs of `c324872c`, the three updates and the two withdrawals had 7,027 trials, of which 6,957 met their fault. One broke, by the tool's own mistake: its gate passed a signal on to
a program that had ended. That is mended.

**That excuse was then bounded.** Such a call is tried 40 times more. It is excused only if a like call on the same path has met that fault, and only for one trial in a hundred.
On the programs of `5e1294b8`, no trial of ten jobs broke: the downloads and the repairs with every call, and the others with `--every 40`. But `quick-update` and `seeder-file` had three and four unmet calls beyond that
bound, all late readings of `resume.json`, whose number goes by how long a run takes. So on a busy machine the tool exits with 3.

**No call is excused now.** Those readings were [a peer's way to keep its contacts](bugs/an-unread-note-of-contacts-forgets-them.md), and it makes them no more. An update also reads a file again if that
was written a moment ago, which held for the run that lists the calls and for no trial. The job's files now have fixed ages. Most of the 40 further tries are slowed down, for the calls that a timer brings.

With `--every 40`, on a development build of `31a42ca7`, every trial of eight jobs met its fault and none broke: 4,979 in all, in the downloads, the repairs, `seeder-file`, `install` and the withdrawals.
So it was for the 2,623 of `quick-update` and the 719 of `seeder-folder`. None of the 2,641 of `update` broke, but the seventh opening of one unfinished object never came in 45 tries, so that job exited with 3.
