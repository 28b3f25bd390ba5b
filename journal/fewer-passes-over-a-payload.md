# Fewer passes over a payload

**The problem.** `launch-100` cost 19 CPU-s/GB, and should cost 13. This page is about the workers' share. **They gave about a twentieth of a player's time, so they cannot close that gap.**

All figures are from a shared EPYC with GFNI, at load averages of 60 to 2,000. A launch there cost 21 to 28 CPU-s/GB, so only ratios count. This follows [The cost of a payload](the-cost-of-a-payload.md).

## Where the time went

This is an eighth of `launch-100` at 78354190, with kernel links and tmpfs, in per cent of all peers' samples.

| | share |
| --- | --- |
| the packet loop, the servers' nodes and the other threads | 44 |
| the lab's routers, on whichever thread they interrupt | 18 |
| workers: reading from the page cache | 8.7 |
| coding and the MAC | 8.0 |
| BLAKE3 | 5.4 |
| writing | 3.0 |
| Ed25519 | 2.9 |
| the rest of the workers | 4.9 |
| reserving the file in tmpfs; the last hash | 2.2; 2.2 |

With free workers the launch would still cost 62% of what it did, or 12 of the 19. Counters in each job gave the passes over a byte:

| job | read from the file | written | hashed | multiplied |
| --- | --- | --- | --- | --- |
| receiving | | 1 | 1 | |
| tripwires | 1.6 | | | 3 |
| the key | 1 | | | 16 |
| decoding | 1 | 1 | 1 | 40 |
| the last hash | 1 | | 1 | |
| each uploaded byte | 5 | | 1 | about 20 |

A payload is allocated once at each end, and page faults were 0.3% of the time.

## What we kept

The first two tables are single loops over 512 MiB in the page cache, in CPU-s/GB. All variants took turns within one run.

**Aligned buffers.** The allocator aligns to 16 bytes. So every 64-byte load touched two cache lines, and the kernel's copy was slower too. Aligning to a page gained no more than aligning to a line.

| a mix of six blocks | aligned to 16 | to 64 |
| --- | --- | --- |
| 64 KiB, tmpfs | 1.67 | 1.20 |
| 256 KiB, tmpfs | 1.41 | 1.25 |
| 256 KiB, ext4 | 1.09 | 0.71 |

**In launches the mixes gained much less:** 1 to 7% for each byte that they read, in four runs. They probably wait for memory there, on a machine this busy.

**Decoding, hashing and tagging a strip at a time,** while it is in the cache.

| reading, decoding, hashing, tagging and writing | before | aligned | and in one pass |
| --- | --- | --- | --- |
| 64 KiB, tmpfs | 1.14 | 1.00 | 0.96 |
| 256 KiB, tmpfs | 1.31 | 1.17 | 1.06 |
| 256 KiB, ext4 | 1.14 | 0.99 | 0.86 |

**Up to 8 MiB of the blocks that await a key stay in memory.** Alone, that took tripwires and the key from 2.6 reads to 0.4, and from 1.28 CPU-s/GB to 0.72. Each block is still written at once, since a restart must free no polluter.
A set that has failed its hash is read from its slots, or rot there would be blamed on its sender.
None are kept with blocks of 256 KiB, which every patch of over 512 MiB has. At 300 Mbit/s they saved about 1%, for 8 MiB that such a player does not have.
[A rule that goes by the line's speed](trials/no-kept-blocks-on-fast-lines.patch) would keep the gain for large patches on slow lines. It has not been run.

Each row below is one launch of each build, at the same time on the same three cores, with 4 to 15 players. The cores were full, and scores were 1.6 to 4 for both builds. Figures are the new build's over the old one's.
The trial build also kept blocks after their key, and kept them at 300 Mbit/s too.

| launch | first two changes: players' jobs; players; all peers | all three: the same |
| --- | --- | --- |
| `launch-100`'s lines, tmpfs | 0.91; 0.95; 0.96 | 0.88; 0.93; 0.96 |
| | 0.97; 0.97; 0.96 | 0.92; 0.93; 0.93 |
| | 0.96; 0.95; 0.95 | 0.84; 0.93; 0.98 |
| | 0.95; 1.05; 1.00 | 0.92; 0.93; 0.91 |
| the same on ext4 | | 0.93; 0.97; 0.99 |
| `update-100`'s | | 0.86; 1.01; 1.01 |
| 300 Mbit/s | | 0.97; 1.00; 1.01 |

No promise was broken. So the last three launches show no gain beyond the jobs themselves.

## A player's memory

At 300 Mbit/s a player held 51 MiB for most of its download: 23 of the program's own pages, 17 of heap, and one generation. Its peak of 76 came at the end, where generations are decoded without waiting for a key, on several threads at once.
A worker that judged a block also kept a generation's buffer of its own.

Now all jobs share those buffers, a good block is cleared without one, and a second decoding begins only if 16 blocks have arrived during the first. A starved player can still take a second buffer, and so can one that reviews an audit while it decodes.

| the largest player at 300 Mbit/s, MiB, one run each | before | after |
| --- | --- | --- |
| with the program in tmpfs | 75, 80 | 59, 61, 57 |

These were trial builds, with a slightly different rule for the second decoding. Most players did take a second buffer. From ext4, 6 MiB more of the program's own pages count, so 64 MiB is then within the noise.

## An origin's tags

Alignment helps here too. These are two runs with GFNI and one with AVX2, for 256 KiB blocks on ext4.

| CPU-s/GB | before | after |
| --- | --- | --- |
| the first read, for three keys | 0.81, 0.91; 1.97 | 0.66, 0.76; 1.76 |
| the same for no key | 0.45, 0.50; 0.66 | 0.36, 0.41; 0.55 |
| a later read, for 13 keys | 1.83, 2.07; 6.38 | 1.49, 1.72; 5.93 |

## What lost

| trial | measured | why not |
| --- | --- | --- |
| Mapping the file for each job | A read costs 0.27 to 0.35 in tmpfs, against 0.30, and 0.08 to 0.19 on ext4, against 0.13 to 0.16. | Mapping a small page costs what copying it does. |
| Keeping it mapped | 0.07 to 0.12 | It is the one large gain left, at about 1.5 CPU-s/GB, but the whole file then counts as a player's memory. |
| Keeping blocks until they are decoded | Decoding read 0.6 bytes for 1, and took 2.00 s/GB for 1.99. | We had expected a sixth. |
| Waking a second writer only for jobs that an earlier turn had left | The players took 14.54 CPU-s/GB either way. | |
| Mixing from the buffer of the generation that was decoded last | 6% of players' whole-generation blocks came from it. | |
| Decoding into the cache and then copying; reading all slots first; strips of 8 or 32 KiB | within 0.08 of what we kept | |

These were only worked out. Trying one random sum of all waiting blocks against each tripwire would save 0.1 to 0.4 CPU-s/GB. Eight blocks to a signature would save about 0.3, but the stored labels have no room for the longer path.
Verifying signatures only of blocks that fail, or ending with the private tags in place of a hash, would weaken a check.

## What stands in the way

What is left of the workers is four hashes, two writes, a decoding, and five bytes read for each one uploaded. Each of those guards a promise or is the code itself. Batches of eight would read four bytes, and larger ones [cost score](the-cost-of-a-payload.md#what-we-kept).
