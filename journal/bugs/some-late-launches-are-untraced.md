# Some stress launches miss a deadline, for causes that have not been traced

Found as B17, B93, B95, B100, B101. Severity S2. Open.

**Family.** Late expulsions under load.

**Found by.** A developer, in a sweep of 20,000 fresh stress launches from seed 44000000.

**Promises.** 3b, 4a, 4c.

**How it showed.** At `4c31069c`, 87 of the first 16,400 or so launches to end broke a promise: 3b, 4a, 4c, 5e or 5f. In the end 106 of the 20,000 did, and none broke 1, 2, 3a or 5a. The draw had 19 of the lab's 28 attacks:

    --attacks corrupt,wrong-coefficients,stale-key,rejoin,on-off,tag-pollution,frame,flood,useless,withhold,eclipse,time-lie,mixed,nag,squat,tease,pad,stonewall,bury

**Cause.** We sorted those 87, each by its first breach of a promise. 35 show a known issue, and **52 are untraced**. They may belong to the open pages on expulsion and on clocks, or to a bug that has none.

| what we saw | promise | launches | such as | page |
| --- | --- | --- | --- | --- |
| The checker says that no path to an origin could be found, or not for long enough | 5e | 22 | 44015064 | [no fix is possible](wrong-clock-with-no-origin.md) |
| The peer's trace has no stamp until its time was up | 5e | 3 | 44002125 | [open](a-wrong-clock-finds-an-origin-late.md) |
| The clock was 1.6 s ahead, with 1 s allowed, and the median of those who agreed with each origin was about 0.6 s ahead | 5e | 1 | 44015044 | [no fix is possible](a-crowd-of-wrong-clocks-passes.md) |
| A right origin went on doubting beside one wrong neighbour | 5f, and 5e in five | 7 | 44009220 | [no fix is possible](a-wrong-clock-alone-with-a-doubted-origin.md) |
| The checker says that a suspension had lapsed | 4c | 2 | 44001467 | [open](a-partition-let-a-culprit-back-in.md) |
| Stamps reached the peer in time, while some origin doubted its own clock | 5e | 13 | 44002685, 44016230 | untraced |
| Stamps reached the peer in time, and no origin doubted | 5e | 6 | 44001082, 44002946 | untraced |
| An origin trusted its wrong clock though it was outvoted, for 0.01 and 0.6 s too long | 5e | 2 | 44010839, 44010982 | untraced |
| An expulsion or a proof was late | 4a or 4c; 3b in two | 31 | 44011744, 44017576, 44008234 | untraced |

We did not check that those stamps answered the peer's own seals.

[Another page](../bytes-before-timers.md#before-and-after) has the latest sweeps.
Seed 120002537, in which colluders pose as near seeders, is late under three salts of four. Listed seeders that let one entry of a log through in each `T/3` are [not noticed](../a-list-of-seeders.md).

**Fix.** Only 44001082 has since been [traced and mended](../seeds-after-tripwires.md). [A later sweep](../short-ids.md#late-stress-launches) sorts 26 more by their slow steps, and has eight trials that did little.

The failures on clocks ended with [the votes](../clocks-by-true-time.md), but for those that [find an origin late](a-wrong-clock-finds-an-origin-late.md).

[A later 10,000](../clocks-by-true-time.md#results) had 22 that were late, and two, 96004152 and 96006670, in which some player never finished. None is traced.

**Test.** 44010982 and 44001082 now pass, in `lab/sim/tests/untraced/main.rs`.
44011744 is [traced and mended](a-full-downlink-fetched-each-proof-many-times.md), and its 200 streams stay as a test that passes.

**Cost.** None.

**Still open.** Of [10,000 of the simulator's harshest random launches](../ten-thousand-launches.md), 19 were late with an expulsion or a proof, at times by several key intervals. Most are sorted by cause, but few are traced, and in one of them some players never finished. With a long list of seeders it is 4 of 120. No bad block passed in those launches, and no honest peer was expelled.
The expected failure is `whole_blocks_and_copies_of_proofs_leave_a_bridge_room_for_evidence`.
