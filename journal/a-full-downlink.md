# A full downlink

This extends [One governor for both directions](one-governor.md). It reverses a choice of [Filling a slow downlink](filling-a-slow-downlink.md), which would not pay 9 ms of queue for a fuller line.

## The problem

A launch's last save belongs to the slow player who comes last, and that player's downlink stood idle for 6% of its time.
We counted every byte that crossed a 75 Mbit/s downlink in `kestrel-20th`, as the mean of twelve players on seed 1.

| seconds of the wait | before |
| --- | --- |
| the patch | 213.3 |
| packets' headers | 12.0 |
| blocks' headers, and blocks that added nothing | 0.8 |
| control, evidence, acknowledgements and handshakes | 0.6 |
| idle in the first 5 s and the last 3 | 1.5 |
| **idle in between** | **13.8** |

So with no idle moment the wait would be 226.7 s, and the last save would come at 317 s.

The governor knew the line's speed to 1%. But about twenty senders start and stop as their other takers allow, and a new cap reaches them 85 ms later.
That moves the queue by about 6 ms either way, whatever the receiver does. The queue was 8 ms long on average, so it often ran dry, and nothing made up for that.

## The design

- **The total is stretched by the line's idle time.** Each second of idleness adds 1 to the factor, up to 1.3, and 0.7% of the time is forgiven. So the queue grows only as far as these senders need. With one steady sender it does not grow.
- **A burst is at most 25 ms of its link's cap.** It was 3 ms of the whole line, even for a link that had a fiftieth of it.
- **A link that uses half of its cap counts as half a sender.** It counted for more, so less was handed out than the total.
- **Playing mode** has only the smaller bursts.

## The options

All rows are simulated, one run each of `kestrel-20th`, and give the twelve slow players' mean. The ping is the downlink's queue, at the median and the 99th percentile.
The commit "Try fuller downlinks and answers to dropped packets, behind variables" has the probe and the settings.

| change | seed | idle in between, s | ping, ms |
| --- | --- | --- | --- |
| none | 1, 2 | 13.8, 14.8 | 8/30, 8/29 |
| the stretch alone | 1 | 3.5 | 19/50 |
| and bursts of 30 ms of the cap | 1 | 2.8 | 16/45 |
| and bursts of 20 ms | 2 | 4.3 | 15/46 |
| and half a cap counts as half | 2 | 2.5 | 16/44 |
| and rates averaged over 0.5 s, for 0.25 | 2 | 2.4 | 15/42 |
| the last, with bursts of 12 ms | 2 | 2.5 | 14/41 |
| or with twice the gain | 2 | 2.6 | 15/43 |
| or with 0.3% forgiven | 2 | 2.7 | 17/45 |
| or with more trust in the predicted queue | 2 | 2.4 | 14/43 |

Smaller bursts cost a seeder more system calls, so we stopped at 25 ms.
An earlier trial raised the caps at a fixed rate whenever the queue read as empty. We did not keep it: the real transport reads its queue up to 10 ms short, so it would have added queue where the line was already full.

## The bottleneck moved to the shares

With their lines full, slow players no longer lagged, and senders then gave them less. Some lost 3 to 12 s in one stretch. A player's figure for its own line was the best of its one-second samples, and blocks end in bunches,
so solo waits of 226 s were stated as 168 to 216. Bounding that figure alone made things worse, with last saves of 320 to 326 s, since slow lines then gave way whenever half of a sender's takers were limited.
It took both the bound and a smaller slack. Exempting takers whose solo wait is near the usual one was a wrong guess, and changed little.

## The figures

With both of those, and [the answer to queues that drop](queues-that-drop.md). Each figure is the median of five seeds that we had not tuned on, with the worst in brackets. Every promise held.

| `kestrel-20th`, simulated | before | after | floor |
| --- | --- | --- | --- |
| last save, s | 331.4 (332.7) | 319.7 (320.2) | 317 |
| slowest 1%, s | 247.3 (251.7) | 232.9 (233.0) | 227 |

With 312 players and listed seeders, one seed ended at 320.1 s, and its slowest 1% waited 235.9. On seeds 101 to 105, `launch-100` scored 1.153 for 1.150 at the median, and `home-networks` 1.712 for 1.724.

On real processes, `bench/paths/manners.py ping bench/paths/slow-lines.toml SEED` ran on four cores of a busy machine, with seeds 11 to 13. The line allows about 104.5 s.

| the slow players | 7b128498 | after |
| --- | --- | --- |
| longest wait, s | 113.7, 123.9, 112.4 | 111.2, 111.4, 110.6 |
| rise in ping, ms, at the median and the 99th percentile | 31/69, 25/66, 28/60 | 36/85, 35/84, 34/69 |

The old build's second run shared its cores with a compiler. Two runs of the new build that shared them with each other took 128 and 130 s, and were repeated alone. One more gave no output, and we do not know why.
**So real processes gain about 2%, where the simulator gains 5%.** They read their queue about 10 ms short, and so already kept a longer one.

In playing mode, one run each of `bench/playing/run.py` added 0 ms at the median with both builds, and 9 to 10 at the 99th percentile, for 5 to 9.

## What is left

Of a slow player's 230 s, about 2.3 are idle in between and 1.5 at the two ends. Headers take 12. Shorter piece headers and packet numbers could save 9 of each packet's 78 bytes, which is 1.4 s. We did not build that.
Less idleness costs queue steeply: forgiving 0.3% for 0.7% added 2 ms and gained nothing that we could measure. Real processes are still 6% over their line's time, and we have not counted where that goes.
