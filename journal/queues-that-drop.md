# Queues that drop

This extends [One governor for both directions](one-governor.md), and mends the first item of what that left.

## The problem

Cable modems run PIE, which drops packets to keep the queue near 10 ms. A short buffer does much the same. Behind either, the governor heard no queue and each link took its loss for a radio's.
So nothing gave way: a TCP download kept 0.5 of 50 Mbit/s, and a game lost 9% of its packets. Alone on such a line we still made the game lose 5%.

Two things hid the queue. The real transport reads it about 10 ms short, since it excuses its own naps, so PIE's whole queue read as empty and the governor kept seeking.
And no threshold on loss can work. CUBIC needs under 0.05% to keep a third of that line, and we must fill lines that lose 2% at random.

## The design

**First find out whose the loss is** (`downlink/drops.rs`). A queue drops nothing while the line has slack, and a radio loses as much as ever. So the receiver keeps two tallies, with slack and without,
and blames the queue if losses are 2.5 times as frequent without. Slack is judged by the mean wait against its own least, so the readings' offset does not matter.
While losses are heavy, only a **dip** counts as slack: the whole host takes 65% for a quarter of a second. A line with random loss pays for one dip, and then for one a minute.

**Then leave room** (`leeway.rs`). Each drop doubles the unused part of the line, from 3% up to the 53% that the governor leaves any rival. That part shrinks only while the queue is empty: over 8 s, and over 1 s once we seem to be alone.
Alone we cause a drop every several seconds, which costs little. Beside TCP the drops go on, so we stay at our share. Bursts are a third as long meanwhile.

**A liar's losses count only as far as the others' do** (`senders.rs`). Each loss that counts earns 1.5 more, which the links share by their bytes. That chain grows among honest links, and dies out among liars with under two thirds of the bytes.
Time earns a little too, so the bound in practice is about two fifths. We tested three tenths.

**ECN is asked for once the queue has been blamed** (`congestion.rs`). Marks are tallied like losses, but apart. The receiver stops asking if the queue goes on dropping and marks nothing, or if marks come with slack.
A sender gives ECN up at its first timeout. Marks are not echoed, so one made at a sender's uplink slows that link no more than a loss there did.

## The figures

Real processes behind a user-space line of 50 Mbit/s and 30 ms, with five servers, one CUBIC download and a game of 200 packets a second. One run each, over 15 s that begin 4 s after the second download does.
Rates are Mbit/s of payload, of which the line carries 47.6.

| line | before: ours, TCP, the game's loss | after |
| --- | --- | --- |
| PIE at 10 ms | 46.9, 0.5, 9.0% | 25.1, 21.9, 0.03%; and 25.2, 22.1, 0% |
| the same, with one server | 45.5, 1.9, 2.5% | 29.0, 18.1, 0.1%; and 30.1, 16.7, 0.1% |
| the same, with TCP there first, in eight runs after | 46.1, 1.4, 6.6% | TCP **12.7** to 23.4, with a median of 20.2; up to 0.1% |
| the same, with ECN that works, is mangled or is dropped | | TCP 22.2, 23.0, 22.9; up to 0.03% |
| PIE at 5 ms | 45.2, 0.7, 9.6% | 25.5, 22.1, 0% |
| PIE at 15 ms | 46.1, 1.4, 2.4% | 27.2, 19.8, 0.03% |
| PIE at 25 ms | 39.3, 8.3, 0.07% | 36.2, **10.7**, 0.03% |
| PIE at 10 ms, 80 ms away | 46.9, 0.3, 9.0% | 36.5, **9.1**, 0.03% |
| PIE at 10 ms, at 200 Mbit/s | 190, 0.8, 6.8% | 135, **50**, 0% |
| PIE at 10 ms, at 10 Mbit/s | 8.8, 0.4, 11% | 5.1, 3.5, **1.8%** |
| a buffer of 15 ms | 45.2, 2.3, 1.6% | 24.5, 22.4, 0.03% |
| a buffer of 5 ms | 35.7, 2.4, 1.6% | 37.9, **7.5**, **0.8%** |
| alone behind PIE at 10 ms | 47.2, 5.1% | 47.0, 0% |
| alone, with 2% of random loss, from five servers and one | 47.6, 47.5 | 47.0, 47.8 |

The tests' model of a household (`lab/sim/tests/household`) gave the same faults, to within a few points, and all tuning was done on it. These are shares of the line over a minute that begins 19 s after TCP does, as the mean of ten seeds that we had not tuned on.

| line | TCP before, and after | the game's loss before, and after |
| --- | --- | --- |
| PIE at 10 ms, five senders | 2%, 48% | 8.6%, 0.03% |
| one sender | 6%, 48% | 2.0%, 0.03% |
| a swarm of 22 | 14%, 47% | 0.5%, 0.03% |
| five, of which one fakes losses | 3%, 47% | 8.0%, 0.04% |
| 80 ms away | 1%, 41% | 8.6%, 0.02% |
| 200 Mbit/s | 1%, 46% | 7.8%, 0% |
| PIE at 25 ms | 38%, 40% | 0.02%, 0.02% |
| a buffer of 25 ms | 8%, 52% | 0.3%, 0.1% |
| a buffer of 5 ms | 4%, **26%** | 4.4%, 0.5% |

What ECN adds, in that model, alone behind PIE:

| random loss | our share without, and with | the game's loss without, and with |
| --- | --- | --- |
| none | 99.8%, 99.8% | 0.00%, 0.00% |
| 0.05% | 96.2%, 99.4% | 0.10%, 0.06% |
| 1% | 98.1%, 99.5% | 1.68%, 1.07% |

Beside TCP on a line with no other loss it changes nothing.

## What was tried

The commit "Try fuller downlinks and answers to dropped packets, behind variables" has a late form of the trial. The earlier ones were local edits. Figures are from the model, behind PIE at 10 ms.

| form | what happened |
| --- | --- |
| a lower threshold of loss, 0.5% for 5% (on real processes) | TCP got 1.5 Mbit/s, and a line with 2% of loss fell from 48 to 30 |
| a running log of the odds, one step for each loss | TCP got 11%, and 2% of random loss cost 5 points. A stretch with no slack adds evidence that the bounded sum never takes back. |
| two tallies, with slack judged against the queue at which losses come | TCP got 2%. After an overload PIE goes on dropping from a queue that is almost empty, and that passed for a radio. |
| only dips count while losses are heavy | TCP got 28% on average, but 2% on some seeds, where a dip began behind a long queue |
| dips count only once the queue has drained | 45%, and 44% at worst |
| a long clean stretch counts as slack | 34% for 49% when TCP came first, since a heavy tally could replace an empty one |
| blame that lapses when the drops stop | It lapsed because we had given way. Only losses with slack clear the queue now. |
| blame that only such a loss can clear | PIE with 2% of random loss fell to 78%. A solid tally of such losses now clears it too. |
| slack counts after 0.7 s, or 1.5 s | TCP's worst seed behind PIE at 5 ms got 6%, or 27% |
| the stretch as on a plain line | A swarm alone got 92.5% for 95.5%, since it kept pushing into PIE |
| each drop triples the unused part | TCP gained at most 4 points in its first 20 s, and alone with 0.05% of random loss we fell from 96% to 94% |
| a dip begins only in a round with a loss | One point more in the first 7 s alone, and one less behind a short buffer |

Three faults showed only outside that model. On a slow line a dip took a whole second, so it now ends once it could have held five losses.
Late packets counted as missed, more of them at a higher rate, just as a queue's drops do. They now count only after 25 ms. And a wait that was excused by seconds, for a tunnel, set the level of an empty queue, and no dip could begin for minutes. Such waits are now left out.

We did not build a lower aim for the delay. It needs readings that are good to 2 ms, which naps and senders' own queues rule out, and the system's arrival times do not exist on Windows.

## What is left

- **Giving way takes time.** Each doubling needs a drop that hits one of our packets. On a path of 80 ms, at 200 Mbit/s or behind PIE at 25 ms, TCP has only a fifth to a third in its first 20 s, and two fifths after that.
- **A buffer of 5 ms** leaves TCP under a third, and the game loses about 0.5%.
- **At 10 Mbit/s the game loses 0.4 to 1.8%.** CUBIC itself needs 0.5% at half of that line.
- **A swarm that is alone behind PIE fills 96% of the line,** and 92% behind a buffer of 15 ms. Its queue swings further than those allow.
- **With 2% of random loss as well, and no ECN,** we do not see PIE's drops until they are more than that, and the game loses about 6%.
- **Finding a queue that drops costs a lone player about 0.4 s,** and then 1%. On one path of 123 ms that made it 1.08 times as slow as BBR.
- **A short buffer can start [the race with TCP](real-lines.md).** Behind 15 ms, TCP lost it and we then filled 90%. Behind 5 ms it won at times, and the system's BBR then made the game lose 15%.
- **Beside BBR behind PIE the game lost 15%,** since BBR ignores drops.
- **Only the downlink does this.** The uplink's governor was already fair under PIE.
