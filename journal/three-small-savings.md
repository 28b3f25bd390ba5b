# Three small savings

**The problem.** A source costs 1.3 to 1.4 times nginx's processor time, and a waiting player three times its target. **Every such target is still missed,**
and [the figures](measurements-by-build.md#a-seeder) were not measured again. All below is from a busy Ice Lake Xeon with GFNI, at `ac2cdf52`.

## The profiles

| a seeder on 2 cores with nine players (`bench/source/run.py`) | share |
| --- | --- |
| mixing and the MAC | 27% |
| the kernel, on the network's threads | 21% |
| the cipher | 13% |
| hashing | 8% |
| the kernel, on the workers | 7% |
| the loop's thread | 5% |
| copying blocks into packets | 4% |

Most of its batches had 11 or 21 blocks, since a player asks for a third of its credit at a time. Both of a player's profiles are flat.
The protocol takes a third of a waiting player's loop, and the choice of whom to ask takes a tenth.

## What was kept

**A generation is prefetched from eight pages side by side.** These are CPU-seconds for a GB of mixes, with blocks of 256 KiB and inputs and outputs in no cache. Each figure is one run's median.

| blocks in a batch | one stream | one stream, into the second-level cache | eight pages |
| --- | --- | --- | --- |
| 2 | 1.98, 2.35, 1.89, 1.68 | 1.91, 2.12 | 1.52, 1.30, 1.32, 1.19 |
| 8 | 0.54, 0.62, 0.52, 0.46 | 0.53, 0.63 | 0.51, 0.38, 0.44, 0.35 |
| 16 | 0.36, 0.39, 0.44, 0.33 | 0.36, 0.47 | 0.40, 0.28, 0.30, 0.25 |
| 32 | 0.36, 0.29, 0.28, 0.27 | 0.27, 0.38 | 0.37, 0.25, 0.26, 0.35 |

The roofline is 0.20, which is what a batch costs from the cache. With AVX2 a batch of 2 gains as much, and noise hid any change in the others.
The MAC now sums a page of a block at a time, which gained nothing that we could measure.

**The socket no longer wakes when a datagram has left.** tokio's own also listens for room to write, for which we never wait. `strace` showed such events after sends.

**The search for a neighbour to ask ends at once** if nobody has blocks to offer. It gives the same answers.

The last two were not measured apart. With both, and the runs told of below, `bench/idle/run.py --waiting` gave 1.06% of a core against 1.20%, side by side, once. Both builds woke 78 times a second.

## What was not

**No naps below 150 datagrams a second** gave 71 wake-ups and 1.09% in the same run, so it saves no time. A waiting player sends about 50 datagrams a second, and ticks 20 times.
Thirty wake-ups would need fewer messages, or naps that delay keys.

**One record for a run of packets.** The pacer writes a header, a gap and a record for each packet under its lock. With 1,000 links, all that runs under that lock is roughly a fifth of a seeder's time,
which would end its growth at about five cores. A trial noted a frame's middle packets as one run, and wrote their headers while sealing. Two tests of the channel then found stuck links,
and the trial was neither mended nor timed. It is the next thing to try.
