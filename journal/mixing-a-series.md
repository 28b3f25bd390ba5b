# Mixing a series

**The problem.** We set out to touch a payload less. But a profile of a seeder on an EPYC without GFNI showed the mixing kernel at a third of all its time, bound by arithmetic: 32 multiplications for each byte.
Many rented servers and most players' machines have no GFNI.

## What a byte costs

These are CPU-seconds a GB on busy hyperthreads, from profiles and single timings, so they are good to about a fifth. The Xeon has GFNI and AVX-512, and the EPYC only AVX2. At about 3 GHz, 0.1 is 0.3 cycles a byte.

| a source's step | bytes touched for each one sent | Xeon | EPYC | can it go? |
| --- | --- | --- | --- | --- |
| read and mix, 8 blocks at once | 4 read, 1 written | 0.38 | 0.85 before, 0.7 now | Only with larger requests. |
| the same, 32 at once | 1 and 1 | 0.25 before, 0.17 now | 0.7 before, 0.3 now | |
| check the mix under the private MAC | 1 | 0.09 | 0.18 | No: a wrong block that is signed expels its signer. |
| hash it for the signature | 1, from the cache | 0.20 | 0.29 | No: proofs rest on it. |
| copy it into packets, and seal them | 1 read, 3 in the cache | 0.30 | 0.30 | See below. |
| the system's send | 2 | 0.30 | 0.35 | Loopback and veth copy in any case. |
| the pacer, channel and allocator | | 0.30 | 0.35 | Half, with one record for a run of packets. Not built. |
| the node, and signatures | | 0.2 | 0.17 | |

nginx with TLS takes 1.1 to 1.2 on the Xeon and 1.3 to 1.5 on the EPYC. With whole generations, the first six steps that we cannot drop come to 1.06 and 1.42. **So 1.0 times nginx is the roofline itself,** with nothing left for the pacer or the node.

| a fast player's step | bytes touched | EPYC |
| --- | --- | --- |
| receive, open, and copy into the frame | 5 | 0.6, on one thread |
| hash for the signature; hash the generation; hash again before the save (promise 1d) | 3 | 0.3 each |
| write the block; write the generation | 4 | 0.25, and 0.2 waiting for the file's lock |
| read for decoding; read for the last hash | 4 | 0.17 |
| decode | 2 | 0.8 |

Each of those passes guards a promise, or keeps the quarantine out of memory, and [fusing them gained nothing](a-packet-loop-without-tasks.md#tried-in-the-product-and-not-kept). We left the player's as they are.

## The options

| weights | vector operations for each 32 bytes made, with AVX2, for 8; 32 blocks | verdict |
| --- | --- | --- |
| unrelated, as before | 152; 152 | Kept for fewer than six blocks, and for decoding. |
| tables of sums of inputs (the "four Russians") | about 100; 77 | Not built: its loads take as long as the multiplications did. |
| one random factor for each input, times a binary matrix | 44; 23 | Not built, since it is unsafe. A neighbour could send a victim plain source blocks until it lacks only a few. Half of all honest blocks would then add nothing, and their senders would be banned. |
| two such factors | 72; 42 | Not built: small requests have the same fault. |
| **a series: a random first vector, and each next one times 32 fixed points** | **75; 31** | Any run of it is a generalised Reed-Solomon code, so every square part of it has an inverse. |

Making a series is the transposed evaluation of a polynomial, which an additive FFT does. With a Cantor basis its outputs become plain powers by additions alone. That matters because a request is mixed in
several batches: any run of plain powers is itself a series, so the kernel just checks whether its weights are one, and no other code knows. Nothing changes on the wire.

A test fills receivers' subspaces with source blocks, or with another series, and completes them with series of 1 to 11. In each case fewer than 32 of 4,000 get a useless block, where unrelated vectors would leave about 16.

| CPU-s/GB on the Xeon, from a mapping of 2 GiB | 8 blocks | 11 | 21 | 32 |
| --- | --- | --- | --- | --- |
| AVX2: unrelated | 0.79 | 0.80 | 0.82 | 0.81 |
| AVX2: a series | 0.49 | 0.42 | 0.29 to 0.40 | 0.22 |
| GFNI: unrelated, before | 0.45 | 0.39 | 0.33 | 0.25 |
| GFNI: unrelated, two inputs to one three-way addition | 0.37 to 0.42 | 0.30 to 0.35 | 0.24 to 0.28 | 0.23 |
| GFNI: a series | 0.37 to 0.42 | 0.29 to 0.34 | 0.19 to 0.22 | 0.16 to 0.19 |

With GFNI, eight blocks are bound by the 10 GB/s that one core reads. The first transform took 0.52 for eight blocks from the cache, since the compiler copied its tables for every cache line. Unrolled, it takes 0.36.
NEON runs the same code, and has not been timed.

## What lost

| trial | measured on the Xeon | verdict |
| --- | --- | --- |
| other prefetches: to the second-level cache, further ahead, over 4 to 32 pages | 0.37 to 0.60 for eight blocks, against 0.39 | none is better |
| stores that pass the cache by; huge pages for the blocks | 0.35 to 0.41; 0.37 | within the noise, and the hash would then read from memory |
| `aws-lc-rs` or `graviola` in place of `ring`, on 1,448 bytes | 0.21 and 0.25, against 0.235 | A packet is too short for AVX-512 to pay. |
| packets of whole cipher blocks, 1,440 bytes | 0.19 against 0.235 | Worth 2% of a source. Not built, since every test of packet sizes would change. |
| sending one block to several players | not tried again | It [lost before](the-cost-of-a-payload.md#what-lost), and would help only where a few players fetch a small patch at once, as in our benchmark. |
