# Tagging far ahead

> The pages of far keys now [wait in a file](tag-pages-in-a-file.md), and that page has runs with 150 GB.

## The problem

An origin read its whole patch for every eighth key: 3.75 GB/s for 150 GB, which only memory delivers. The target was 150 GB in 4 GiB with the page
cache, on 4 cores, under 200 MB/s, with stamps' p99 under 100 ms. **It is missed: four hyperthreads cannot tag 150 GB in time.** They serve 40 GB in 1 GiB. Memory and reads meet the target only in a model.

## Designs

| design | why not |
| --- | --- |
| 256 keys at every read | Tagging is the cost, and not reading. With workers that are 60% busy, the first pass takes 13 minutes, and most generations have no page until then. |
| A depth that grows with the origin's age | An origin that has idled until the release has that same first pass. |
| Tags from a sampled public table | Whoever sees which rows are read can forge. |
| **A depth for each generation, which grows as the workers have time** | Chosen. [The specification](../crates/protocol/src/freshness/pages/reads.rs) has the rule. |

The first three were only worked out. Pages are signed as they are made, which costs a fifth more memory and keeps signing off the loop. The next chain is drawn
early, or each chain's end would be a cold start. A small patch never goes beyond 13 keys. Rot is caught as before, by private tags of the very bytes that are tagged.

## A model of the schedule

The tests in `freshness/pages/reads.rs` run the real schedule against assumed costs, with every generation wanted at once. For 150 GB:

| disk | workers busy with tags | last missing page | under 200 MB/s from | busiest five minutes after 100 | pages held |
| --- | --- | --- | --- | --- | --- |
| 3 GB/s | 20% | 55 s | 15 min | 162 MB/s | 1.5 GB |
| 3 GB/s | 60% | 60 s | 20 min | 161 MB/s | 1.5 GB |
| 3 GB/s | 80% | 11 min | 35 min | 175 MB/s | 1.5 GB |
| 200 MB/s | 20 to 80% | 13 min | | 174 MB/s | 1.6 GB |

One read of the patch is the floor: 50 s and 12.5 minutes. With a reserve of an eighth of a cycle, not a sixth, the last row missed pages for 38 minutes. Without growth
while the workers are behind, its reads stayed bunched at the disk's limit.

## Real runs

`load-origin --lighter 16 --threads 1 --cgroup DIR --warm-up N --patch-mib N`, with a sparse file on ext4, so reads fill the page cache but wait for no device. The origin and
the generator shared four threads of a 2.8 GHz Xeon with GFNI, at a load average of 70 to 140. So the load had a sixteenth of the links and joins, and still asked for
every generation. At full load the generator starved, and measured nothing.

| | 40 GB in 1 GiB, three runs, at 64469514 | 150 GB in 4 GiB, the first 160 s |
| --- | --- | --- |
| stamps' p99 in the worst phase, ms | 36, 58, 43 | **164**, and 280 in the stampede that followed |
| own memory, MiB | 178, 143, 179 | 169, and rising |
| most pages in time from | 80 s, 170 s, 140 s | never: 3% came |
| the last late page | 200 s, 200 s, 260 s | |
| reads in the last three phases before the restart, MB/s | 337 after 6 minutes, 344 after 3, 223 after 6 |  |
| cores, by then | 2.1, 1.8, 1.8 | all that it could get |

The reads still came in waves, from none to 660 MB/s. The model has them under 200 MB/s after five minutes, and we have not explained the difference.
With 150 GB and nearly every page owed, the loop was 60% busy. We suspect its walk over the owed pages at each tick, and have not profiled it.
At a first start the whole patch is also hashed once in the background.

## The processor is now the limit

A page is 14 products of each of 8 MiB, and the processor does 64 in a cycle: 0.66 ms at 2.8 GHz, or 2.3 cores for 150 GB. We measured 0.85 ms at best, and 1.55 on
the busy machine, which are 3.0 and 5.5 cores. Tripwires are six of the 14. Pieces of 512 KiB, not 128, took it from 1.87 ms to 1.55. Bands of 32 rows and an aligned buffer gained 3% or less.

*Not tried:* if `A` were a Toeplitz matrix in blocks of 8, a product would be one of polynomials, and the data's evaluations could be shared by all keys of a read. That is about 5 products
a byte. It changes the MAC, so it wants an outside review first.
