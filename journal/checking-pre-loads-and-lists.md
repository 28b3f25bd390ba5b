# Checking pre-loads, lists of seeders and deadlines on real processes

[The check of every promise](checking-objects-and-tripwires.md) was widened and run again, by a tester who had written none of the product until the one fix below.
**No run of this build showed lost data, a wrong answer, a bad block that passed or an honest peer shut out. One of the ten broke 5f. A trial found that an unlock threw away unfinished downloads, which is mended.**

## What a history now adds

The seed or `--extras` picks these. CI's history has none, as before.

- **A list of seeders.** A short one has the real seeders and one that has gone. A long one has 48, of which eight or nine are real. The others are a region whose addresses are silent. No rule judges the allotment or near first.
- **A sealed release,** unlocked 42 s into the faults. Rows P1 to P4 are judged. A player that has said `sealed` and lacks the key does not count as standing still, since P4 judges how soon the key comes. Its highest progress counts anew only if the key changes its download's size.
- **A signed deadline** at 90 s. All other rows are judged under it. Whether it is met is not, since these servers cannot carry it for everyone.

## The ten

They ran `1c9cd73b` with that fix, in the quick profile, four at a time on 11 cores that builds and simulations also used. They had 1,841 honest processes and 441 injectors, judged 804 saves and commits, and computed 723,909 blocks again.

| seed | launch | extras | cores busy | the machine's load, before and after | slowest expulsion, T (with an origin, in all) | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 88601 | folder | long list, deadline | 94% | 182, 190 | 0.35, 0.96 | none |
| 88602 | file | | 94% | 182, 203 | 0.40, 0.75 | 5f |
| 88603 | release | sealed | 94% | 182, 198 | 0.42, 0.83 | none |
| 88604 | open folder | long list | 94% | 182, 216 | 0.53, 0.76 | none |
| 88605 | file | short list | 97% | 216, 93 | 0.77, 0.77 | none |
| 88606 | release | long list, deadline | 96% | 203, 89 | 0.53, 0.64 | none |
| 88607 | folder | deadline | 96% | 198, 82 | 0.45, 1.02 | none |
| 88608 | open file | deadline | 96% | 190, 83 | 0.48, 0.73 | none |
| 88609 | release | long list, sealed | 98% | 93, 202 | 1.07, 1.40 | none |
| 88610 | folder | short list | 99% | 82, 169 | 0.90, 0.90 | none |

**5f is the product's, and known.** Three of four origins were frozen together for 3 s, and so agreed on a wrong time. When a cut ended, they refused three right clocks for 0.1 to 0.3 s, until they doubted themselves. The events show that order, and the recorder lagged by 0.13 s at most.

Each needed excuses that the brief does not have. In all, 32 injectors had no origin or holder in reach, nine wrong clocks had no right origin in reach, and 41 players' runs ended by a failed system call. Origins with wrong clocks served blocks in every history.
The 88 old games that met a sealed release had no record and held a saved game, so each began to fetch the whole build.

## Other runs

| seed | what | result |
| --- | --- | --- |
| 88519 | A trial with 90 s of faults, sealed, with a long list, before the fix and before players went first. | Broke 5a, 5c, U2 and W4. |
| 88519 | The same with the fix and a deadline. | Nothing broke. |
| 88611, 88612 | Channels, beside the last two of the ten, with the cores 99% busy. | Nothing broke. |
| 88603 | `--tamper`, with three new alterations. | All 39 were caught. |

One more trial was stopped within a minute, since the judge could not yet read a manifest with a deadline. The first start of the ten failed before any launch began, on a half-copied checker. `situate` and `repeat` were not run.

**The trial's find.** When the key came in mid-download, the update deleted every object that was not yet whole: one player fell from 9.2 of 13.2 MiB to nothing, where a kill loses hardly any. A pre-load writes no note of its selection, and that was taken for the mark of a run that was short of disk.
They now stay unless the plan finds the disk short. `the_unlock_keeps_a_preloads_unfinished_objects_unless_the_disk_is_short` failed before the fix. The judge as it now is still finds this in that history.
U2 was the whole build in place of a delta, which the manual states; the judge now counts it as an excuse, and judges the plan after the key. W4 was the recorder's fault: it looked for a pre-load's download in the stage.

## Ten earlier ones, all at once

Seeds 88501 to 88510 ran at `f24b8f31`, ten at once. The load rose from 2 to 118, and the cores were 57 to 66% busy on average. **All ten broke E2, six broke 4a, and six 4c.**

| seed | broken | seed | broken |
| --- | --- | --- | --- |
| 88501 | 4a 5e E2 X9 | 88506 | 4c E2 X10 |
| 88502 | 3b 4a 4c 5e E2 | 88507 | 5g E2 |
| 88503 | 4a 4c E2 | 88508 | 4c 5e 5g E2 O1 O4 X9 |
| 88504 | 4a E2 X9 | 88509 | 4a 4c E2 |
| 88505 | 4a 4c E2 O6 | 88510 | 5a 8a E2 X9 |

Those histories have been deleted, so they cannot be traced further. Since then [several causes were mended](a-seeders-lock.md#what-the-histories-showed), and none of these rows broke above. We cannot say how much of that is the fixes, and how much is running four at once.
The 8a was put down to the judge, which dated a question by a peer that started after `saved`. The changed rule is sound, as such a peer starts after the commit too.

## Tests that changed since `f24b8f31`

| change | as strict? |
| --- | --- |
| `lab/checker`, for speed | Yes. It judges the same pairs in batches. Its one short cut, a direct path from the fastest holder, gives the search's answer, and debug builds assert that. |
| The judge's 8a | Nearly. A downloading peer that never said `started` could pass for a sharing one. They are now counted from the end. |
| A follower's stall | It no longer counted the `http` events, and does again. |
| The lag tests | They had lost that a newcomer goes first, and how much half the links earn. Each has a test again. The policy itself changed: 9 links to players against 18 earn 1.6 times the share, and no longer twice. |
| Pinned simulated seeds | One in four drew a list of seeders, and so was another launch. Such seeds now run both ways. |
| Two expected failures that a reshuffle hid | Yes. Each now searches 200 streams. |
| `Player::update` | Yes. It calls what the updater calls. |
| The sealed follower's `swarm_bytes` | Yes. That figure counts all messages, so zero was wrong. The limit is below the pre-load's size, and the plan must be for no bytes. |
| The mirror's four tests of the pace | Yes. They moved with the pace, with the same limits. |

"Every attack" in pinned seeds leaves out the new leech, so those launches stay as they were.
