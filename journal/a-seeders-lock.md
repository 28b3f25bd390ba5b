# A seeder's lock, and other mends

## A loaded seeder failed a mass conviction

`load-seeder` lost honest links in three runs of three, and its last player had the log after 7 s, against a limit of 5. All these runs were on a quiet 32-core EPYC, but not by turns.

| build | honest links lost | the origin has listed all, s | the median player, s | the last player, s | MiB |
| --- | --- | --- | --- | --- | --- |
| `e67521e5` | 67, 97, 20 | | | 7.8, 6.6, 6.8 | 911 at most |
| all links share one copy of each page of short ids | 137, 66 | 3.9, 2.5 | 5.2, 4.0 | 8.8, 7.3 | 900, 865 |
| and the lock is taken once for a batch, and mixing may pause; phases of 15 s | 0, 0 | 3.1, 2.3 | 3.2, 2.4 | 3.2, 2.4 | 638, 584 |
| about `58fa9984`, which has other work too | 0, 0, 0 | 1.4, 1.4, 1.4 | 1.5, 1.5, 1.5 | 1.6, 1.5, 1.5 | 645, 632, 652 |

**Our first guess was wrong.** Pages of named culprits were shared among links, and those of short ids were not, which could take 230 MB. Sharing them saved no link.

**The cause was the pacer's lock.** Four sending threads hold it most of the time. The socket's reader took it anew for each acknowledgement, and the loop for each message. We did not time the lock, but infer the rest from the mend.
Acknowledgements queued, and the log's many small messages made that worse. A link whose blocks are unacknowledged looks blocked, and so is given a further block. That reached the transport's budget, which closes links.
The late players were those who had to call again. The reader now takes the lock once for up to 32 datagrams, and the loop once for each run of messages. A player has the log about 0.1 s after the origin's other neighbours, where it took 1.4 s.

**The pause is for slack.** The upload counts blocks until they leave, and the transport until they are acknowledged. So honest links could together hold more than the budget of about 700 MiB, whenever acknowledgements are slow.
The transport now says how much room it has below four fifths of the budget, and nothing is mixed beyond that. In the two runs that we watched, frames peaked at 428 MiB, so the pause never began, and the gain is all the lock's.
If a pause lasts two seconds, the links that hold the most are closed. Attackers with about 2,000 links who held just under the mark could slow a seeder without that happening. We have not tried it.

## What the histories showed

**8a in seed 88510 was the judge's mistake.** It dates a question by the last generation to become whole. That update had fetched everything in an earlier run, and began to ask while an origin had three more seconds to live.
It committed 4.7 s later, and the patch was withdrawn only 150 s after that. It then started a peer to share the download, whose first hashes came 30 ms before the recorder's look at the game.
The judge now leaves out what a peer that started after `saved` finds on its disk, until that peer receives anything. The alterations for 8a and 8d are still caught.

**Most breaches of E2 were the recorder's.** In ten histories on overloaded cores, all but about a dozen of 156 gaps had the peer's own samples under 3 s apart. We left the judge as it is.

| fault | cause | mend |
| --- | --- | --- |
| `get --repair` expelled late (4a, 4c) | It asked about a withdrawal before it had a peer, which takes 7.5 s if an origin is silent. | The peer starts first, and asks. Every job that could touch the patch waits for the answer. |
| an update gave no proof (3b), and no `progress` for up to 11 s | A spent budget for uploads ended its peer at the end of the download. | The peer stays until the game is ready. |
| a suspension was lost (4b) | The disk was full. | The file of culprits keeps 128 KiB in hand. That does not help on a disk that is full at the first start, or that copies on write. |
| no `progress` around `withdrawn` | A player tells its neighbours for 2 s, and took no samples meanwhile. | It takes them. |
| silence between an update's peers | Only a peer reported. | [The last reports are repeated](bugs/no-progress-between-an-updates-downloads.md). |
| an install on a disk of 1.1 games once found it full | From the code, since we could not repeat it: the plan left nothing for the state folder, and an object could be begun before the last was deleted. | The plan leaves room, and the loop waits for the deletion. |

## Memory

**Rewriting 100,000 files** of 4 KB in place, with paths of 40 bytes, one run each:

| step | MiB |
| --- | --- |
| before, under a heap profiler that adds about 9 | 300 |
| a note is written from one buffer of the right size, and a survey's findings are boxed | 264 |
| a survey and a rewrite share those findings | 251 |

That leaves little slack, and more files or longer paths pass 256 MiB. Each path is still held about eight times.

**A player of `launch-100`** had grown from 35 MiB to 52. In a smaller launch its heap peaked at 24 MiB: 12 to 14 for mixed blocks and decoding, 3 for the workers' tiles, and 2 each for the socket and for judging. The smallest player takes 21 MiB in all.
We blamed the 20 MiB for mixed blocks, which only large blocks need. With 12 again, three simulated scores stayed within 0.005, but two real runs fell only from 51 and 50 MiB to 49 and 48. **The rest is not traced.**

## Missed: a player's processor time

`launch-100` still takes 22 to 23 CPU-seconds a GB, against a target of 12. Both profiles are flat. These are per cent of all samples, on a busy Xeon, with links shaped by the kernel.

| | 19 players of `launch-100` | 36 players with 1 Mbit/s |
| --- | --- | --- |
| the loop's thread in the kernel, with the lab's routers | 16 | 19 |
| workers in the kernel | 19, of which 12 read the patch | 5 |
| workers' coding, hashes and signatures | 15 | 5 |
| the loop's tokio | 2 | 6 |
| its allocator and sorted maps | 4 | 7 |
| the largest of our own modules there | 2 | 2 |

A slow player wakes about 75 times a second, and sends about 160 datagrams. We tried longer naps, each side by side with the unchanged build, once. Two equal builds differed by up to 2% in both figures.

| longest nap, ms | least packets in a chunk | processor time | score |
| --- | --- | --- | --- |
| 20 | 2 | −10% | +0.8% |
| 25 | 1 | −13% | +0.8% |
| 25 | 2 | −13% | +1.8% |
| 40 | 3 | −21% | −0.2% |

None was kept. They save half a per cent of a core, and each hop of a key or a proof would wait longer. The second is the commit "Try naps of 25 ms on slow lines".
The kernel's times of arrival would keep naps out of the readings of queues, but the socket's library has them turned off.
What is left is fewer messages for slow players, and fewer reads for each upload for fast ones.
