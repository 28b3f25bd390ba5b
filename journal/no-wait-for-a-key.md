# No line and no save waits for a key

## The problem

At most 256 generations may be open, and each waited for the next key. With keys every 5 s, no player could average more than 430 MB/s.
The hash could also release only the last third of a patch, so 128 MiB took ten times as long as with curl.
[Performance](measurements-by-build.md#one-player-beside-nginx) has today's figures, from `bench/download/run.py`.

## The rule

A full set is decoded at once if the download will end before the next key, or if the line brings over 512 MiB in an interval. A match judges
all 32 blocks. A set that fails stays in its slots, and the keys judge it as before. Mixes are then made from the decoded generation.

| option | verdict |
| --- | --- |
| always decode at once | An earlier trial left the MAC 14% of `pile-up`'s blocks. The MAC names a polluter and the hash does not. |
| decode only what overflows a cap | The blocks under the cap still wait 5 s, and a small cache writes them out. Not built. |
| 2,048 open generations; keys every second | Earlier trials: 523 to 653 MB/s with more spilling; 985 MB/s at five times the tagging. |
| **decide by the line's rate** | On simulated seeds 11 to 13, the MAC's share of `pile-up` stayed at 96%. `launch-100` stayed at 97% on 11 and 12. |

So a player at a full gigabit, or one whose patch comes between two keys, is now checked mostly by the hash. Its decoding takes its turn
among the arriving blocks. As the last of the jobs it would starve when the workers are behind, and its blocks would leave the cache.

## What each step gained

These are single runs or pairs, on a quiet 32-core EPYC without GFNI, unless they are simulated.

| step | gain | cost |
| --- | --- | --- |
| the rule, and four writers for two | 4 GiB on ext4 at 1.76 times the rival; 128 MiB at 0.63 | Writers share their 8 MiB buffers, and what a key releases is decoded one set at a time. |
| room for long paths, with the rule | `ten-gigabit`, simulated: the line 79% full, from 27% | up to 80 MiB more may be requested, above 500 Mbit/s |
| no private tags for a set that is decoded in haste | the player's CPU from 4.3 to 3.6 s/GB | The first upload of that generation hashes it again. |
| a tmpfs gives its space while the download begins | 2 GiB from 574 to 739 MB/s, with the step above; reserving nothing gave 702 | Another program can take that memory in the first seconds. That weakens a promise, and no player's disk gains by it, so it was taken back. It is in 4578a3c8. |
| a quicker first search for the downlink's speed | three seeders, simulated: 2 GiB at 10 Gbit/s from 2.7 to 2.3 s at 2 ms, and from 6.4 to 5.0 s at 40 ms; 128 MiB at 500 Mbit/s from 3.5 to 2.9 s | none in six pairs of simulated launches |

Three more were not measured alone. One link gave 720 MB/s where three gave 1,360, so a very fast link now gets smaller mixes that overlap.
The first block came after 100 ms, in steps of one nap, so a peer does not nap in its first 300 ms. And the last hash asks the disk for whole
generations in order, on up to 16 threads; we had no hard disk to try that on.

The roofline on that machine is the player's one network thread, at about 0.7 s/GB, which the 1,360 MB/s reached. Its workers spend 2.5 s/GB,
of which two thirds are hashing and decoding.

## Wrong turns

- We first let the whole budget for requests grow with what had lately come. A neighbour could then deliver a burst, be asked for more than the
  usual budget, and sit on it while the budget shrank. A test caught that. Now the room is the link's own.
- The transport's pool first grew with whatever was asked for. Now a link earns that too.

## What is left

One seeder now gives a player about 850 MB/s, well short of that roofline. We have not found what holds one link there.

With three seeders a player takes 8 to 11% more bytes than the patch, against 3% for headers alone. They are no spare blocks, of which one run had 3 in 4,096.
They are packets that overflow the player's socket: 1,011 batches of about 50 KB in that run of 1 GiB. When the player's own thread is the bottleneck, the socket
is its queue. Its 8 MB hold less than the 8 ms that the downlink's controller aims for, so that sees no queue. No line is full then, but the seeders pay.
