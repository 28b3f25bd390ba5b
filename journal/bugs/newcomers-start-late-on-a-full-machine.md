# On a machine with no processor time to spare, a newcomer learns of old culprits late

Found as R1, R2, H5. Severity S2. No fix is possible.

**Family.** Late expulsions under load.

**Found by.** Independent reviews, in launches on real processes.

**Promises.** 4c.

**How it showed.** In `kestrel-1k` on one machine, 32 newcomers took 3.5 to 7.5 s from being started to being on the network, and so broke 4a and 4c.

**Cause.** The start waits for a processor, and for nothing else. We sampled every thread of 173 starting players, in a launch of 160 peers on two cores. The median start took
1.5 s and 21 ms of processor time; the five slowest took 3.8 to 4.3 s and 23 to 29 ms. In the 22 commonest states, which hold nearly all of that time, a thread was ready to run and not running: none was
a wait for a disk, a lock or the list of interfaces. So each got about 1% of a core. A third of the time passed in the first thread, most of it in loading the program and in tearing down the copy of the lab that it was forked from.

**Fix.** None. Promise 3 lets a newcomer shut nobody out until it has fetched and verified a log entry or a proof. That takes some processor time in any program, and the program does not choose its share.
Two intervals of 2 s at 1% of a core are 40 ms, for a start of 21 to 29 ms and then the handshakes. A program twice as quick would be late at 0.5%, and one that is not run at all cannot be told
from one that is paused, which promise 4c excuses. The expected failure gives a newcomer 0.4 ms in two intervals, and one handshake takes 0.6 ms.

Until it is on the network the process can neither call nor be called, so no culprit gains anything. The checker still counts that time. At `e5abd6e`, alone on 32 cores, `kestrel-1k` held on seeds 81, 82 and 7104, in 1.14, 1.01 and 1.22 intervals.
We changed nothing for it, and did not run the old build beside it, so that does not show it mended.

**After a pause.** Two histories had a player that was late in a like way after 17 s of standing still, with the cores 99 to 100% busy. In 7700009 it had no link for 4.4 s, and took 2.20T. In 8100005 it had none for 2.4 s, though it sent 200 KB,
and took 2.35T. Such a player has lost every link, and must shake hands again as a newcomer does. But we did not sample its threads, so it is **not proved** that the processor was the cause, and the argument above does not cover
another. With cores to spare it did not show: 8 of 8 had a link within 0.03 s, and 24 of 24 a key within an interval. Two histories with only freezes, cuts and sleeps held 4c too.

**Test.** The expected failure below starves a newcomer in the simulator.

**Cost.** None.

**Still open.** A player that gets almost no processor time as it starts can take more than two key intervals to learn of earlier culprits. On full cores, two that woke from a long pause took up to 2.35 intervals, and two of 25,000 that had been restarted took up to 2.8, for a cause that is not proved. Expected failure:
`a_newcomer_on_a_full_machine_learns_of_old_culprits_in_time` in `lab/sim/tests/late_expulsions.rs`.
