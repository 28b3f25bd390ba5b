# The cost of a payload

## The problem

Outside the transport, peers spent about 11 CPU-s/GB on `launch-100`, where the target for everything is 14. A source that fed 12 local
players spent 6.9, against a target of 2.5 at 10 Gbit/s. [An earlier entry](cpu-per-gigabyte.md) had found the profile flat. Among the worker
threads it is not. In a launch of 20 players they spent about 35% of their time reading, 19% on Ed25519, 11% on coding and 9% on hashing.

A mix reads all 32 blocks of its generation, and the simulator showed that a mix made only two. So a sender read 14 to 17 bytes for each one
that it sent. The table has the seconds that one core takes to read and mix a gigabyte of 256 KiB blocks, from the page cache.

| blocks in a mix | 1 | 2 | 4 | 8 | 32 |
| --- | --- | --- | --- | --- | --- |
| read in strips, ext4 | 2.29 | 1.19 | 0.60 | 0.36 | 0.17 |
| read in strips, tmpfs | 4.11 | 2.28 | 1.11 | 0.48 | 0.22 |
| read in strips, ext4, AVX2 only | 2.76 | 1.50 | 0.96 | 0.76 | 0.52 |
| mapped once, ext4 | 1.33 | 0.69 | 0.35 | 0.18 | 0.11 |

These and the other timings of single operations are from `bench/payload-trials` at f57698e, once each, on an 8-core EPYC with GFNI.

## The result

Commits 04247e2 and a408313 ran by turns, with the `quick` profile, on a quiet 32-core EPYC that has AVX2 but no GFNI. No promise was broken.

```sh
bench/source/run.py --program target/quick/patchswarm
TMPDIR=/dev/shm target/quick/patchswarm-lab run scenarios/launch-100.toml --net kernel --seed 41
```

| | before | after | target |
| --- | --- | --- | --- |
| a source, CPU-s/GB | 4.81, 5.62, 5.19 | 2.75, 2.62, 2.59 | 2.5 |
| its rate, Gbit/s | 7.0, 7.5, 7.3 | 9.3, 9.5, 9.9 | 10 |
| `launch-100`, CPU-s/GB, seeds 41 to 43 | 34.8, 32.9, 35.8 | 24.5, 23.8, 24.1 | 14 |
| its score | 1.173, 1.166, 1.218 | 1.169, 1.172, 1.178 | |

**On that machine both targets are missed.** On an 8-core EPYC with GFNI, which it shared with its players, the source took 0.90, 0.87 and 0.87
CPU-s/GB at 11.8, 14.8 and 10.5 Gbit/s. A quarter of an hour earlier the same machine gave 1.3 at 9.0 Gbit/s, so compare only runs made by turns.
We did not run `kestrel-1k`. A launch of 60 of its players went from 38.3, 38.6 and 38.7 to 35.9, 34.3 and 34.5, with the workers taking about a tenth.

## What we kept

**Larger requests** (561bc77). A request grows to eight blocks if the neighbour should deliver them in a quarter of the time that is left, and
the sender mixes them at once. Both ends make a neighbour earn that, so a stranger wastes no more than before. These are simulated means:

| | seeds | score, before and after | bytes read for each one sent |
| --- | --- | --- | --- |
| `launch-100` | 8 | 1.171, 1.169 | 13.6, 6.5 |
| `kestrel-100` | 32 | 1.278, 1.280 | 17.2, 8.8 |
| `scarce` | 8 | 1.478, 1.477 | 10.4, 7.3 |
| `home-networks`, whose seeds differ by 0.1 | 8 | 1.665, 1.676 | 10.7, 6.0 |

Three real launches of 60 slow players scored 0.04 worse, so we ran 19 more pairs of one build, with large requests and shared signatures switched off
and on. The means were 1.294 and 1.295, with a standard error of 0.007, and every pair used 7 to 11% less processor time with them on.

The first version cost score in two ways, and gained little on real blocks:

- It cost 0.008 on `launch-100`, and requests of 16 cost 0.045. All of the loss was among players whose downlinks were full. A few large requests
  used up their allowance of spare blocks, so they had too few senders. Now a large request counts as an ordinary one there.
- It took `scarce` from 1.48 to 1.57. Asking a scarce source for small batches again, as soon as players have nothing new, mended that.
- With 256 KiB blocks, reads fell only from 17 to 14, because requests grew only while half of their memory was free. With a quarter free they
  fall to 11.7. They would fall to 8 with an eighth free and 12 MiB more for a player's mixed blocks; we did not spend that memory.

**No refilling a block at a time** (a408313). Once the transport was faster, a source's workers went from 0.9 to 2.5 CPU-s/GB. Its memory for mixed
blocks was always full, so each block that left made room for a mix of one. Now a mix waits while more blocks are queued than it would add.

**One signature for four blocks** (0e67338). Signing takes 17 µs and verifying 43, which is 3.7 CPU-s/GB with 16 KiB blocks. The uploader now signs
the root of a Merkle tree, and each block carries its path, so a proof still stands alone. The path adds up to 65 bytes to a block: `kestrel-100`'s
overhead rose from 2.5 to 2.8%, and a real launch's rises by 0.02%. Two attacks have tests, and [removals](the-eleven-rules.md) that show the tests to work:

- An attacker can choose the coefficients that an honest peer signs. If leaves were hashed like inner nodes, it could choose a forged leaf's hash.
- A receiver remembers batches that it has verified. If it remembered only the root, a bad block could come with a false signature, and leave no proof.

**Fewer copies** (c421926, dba02a9). A payload is no longer copied into or out of its frame. glibc is told to keep freed blocks, since faulting in
fresh pages took a quarter of a source's workers' time. A mix no longer advises the system to read pages that it has.

**Cheaper tags** (66ac1c3). An origin reads a generation once for eight keys, not four, in pieces that stay in the processor's cache. It hashes
the generation only the first time, and then compares its tags under a private key. For a 40 GB patch it reads 1 GB/s, not 2. Each key costs 0.052
s/GB with GFNI, for 0.088, but 0.143 for 0.163 with AVX2, where the MAC's own multiplications dominate. Just after a start it still tags for four,
so that the first pages are not late. We timed only the loop, and have not run `load-origin` since.

## What lost

| design | measured | why not |
| --- | --- | --- |
| A pool of 64 signed blocks a generation, each sent to many players (f57698e, `PATCHSWARM_TRIAL_POOL`) | The source took 0.89 CPU-s/GB with 256 MiB of pool and 1.02 with 2 GiB, against 0.88 with none. `scarce` scored 1.59 for 1.51, and its overhead rose from 2.1 to 2.4%. | A kept block must be checked again before it is sent, or rule 9 fails. That and the pool's fresh pages cost what a large mix does. Neighbours also end up holding the same blocks. |
| Mapping the file | See the first table. Mapping for each mix gained nothing on tmpfs. | It saves 0.2 s/GB on mixes of eight, and a truncated file or a bad sector would kill the process. |
| Sparse blocks; only the loop was built | One block from 4 inputs takes 0.43 s/GB, and from 8 takes 0.78. | Eight dense blocks cost less. Source blocks would have to be contiguous, and [small proofs](proofs-of-one-column.md) need them interleaved. Plain source blocks are not the coded blocks that the customer asked for. |
| Verifying signatures in batches | 18 µs each, against 11 under a Merkle root | A batch can accept a signature that a proof's strict check refuses, so a polluter could escape. |
| Keeping neighbours' keys decompressed | 39 µs for 43 | That is now 1 µs a block. |

Our wrong guess was that a pool would be the large gain at a source. It looked like one, 2.0 against 3.3, until we found that mixes were of one block.

## What is left

- Tagging still does not shrink with more origins. They must not share a chain. They could share out the generations, but then every player would need
  stamps from every origin, and a seal reaches one or two. We did not build that.
- Without GFNI, each byte still meets 40 multiplications at its sender and 56 at its receiver.
- A player writes each byte twice, reads it three times and hashes it three times. Each of those guards a promise.

## A side effect

The simulated grid of lone paths passed only by its seed: at 100 Mbit/s, 700 ms and 5% loss, four seeds in ten missed its limit of 47.1 s, and the longer
block header made the test's own seed miss. A far origin now starts with one more block of credit for each 100 ms of its round trip (69a7dfa).
The mean of those ten seeds fell from 46.8 s to 43.9, and one still misses.
