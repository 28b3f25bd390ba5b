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
