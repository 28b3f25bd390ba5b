# One loop, a few workers, one heap

[A packet loop without tasks](a-packet-loop-without-tasks.md) has replaced the tokio runtime that ran the network and the node here. The workers and the heap stand.

## The problem

A player should stay under 64 MiB and 16 CPU-seconds a GB, and a thousand of them must fit on one test machine. The
record must also be true after a kill: no block may reach a neighbour before the line that says it was sent.

## The shape

The network and the protocol share one thread. Each turn takes up to 128 network events and 128 finished jobs, reads
the clocks, and runs the node. It then queues the new jobs under one lock, writes the record with one call, and only
then hands over the messages. The clocks are read after the gathering: the other order would date a block earlier
than it arrived, which is the direction that could hide a stale key from the checker.

A player has two workers, because each keeps a generation's buffer of up to 8 MiB. A turn wakes at most one, and a
worker that finds more jobs wakes the next. These were chosen by reasoning; no other shape was built.

The owner steers through a value that is overwritten, not a queue of commands, and the peer never waits for its
reports to be read. So a launcher that hangs cannot stall a download, or the keys and proofs that it relays.

## The allocator

glibc gives each thread its own heap, and each keeps its own peak. One origin and three or four players on loopback,
three alternating runs on a shared, heavily loaded machine, switched with `MALLOC_ARENA_MAX=1`:

| patch | heaps | largest player, MiB | page faults a GB, thousands | user CPU-s a GB |
| --- | --- | --- | --- | --- |
| 256 MiB | one a thread | 37, 35, 36 | 29, 27, 29 | 6.0, 6.1, 7.3 |
| | **one** | 31, 30, 33 | 20, 23, 24 | 6.7, 6.8, 6.7 |
| 1 GiB | one a thread | 50, 48, 51 | 37, 55, 40 | 4.2, 5.0, 4.8 |
| | **one** | 46, 44, 45 | 13, 22, 18 | 3.9, 5.1, 4.5 |

One heap saves about 5 MiB, and any cost in CPU is within the noise, so `get` uses it. Origins and seeders have up to
eight workers that would contend for it, and keep the default. We also tried raising the thresholds for mapping
(to 1.5 MB) and trimming (to 8 MB), once at each size: fewer faults, but 2 to 3 MiB more, so we left them.

## No syncs before the first dial

A player's wait runs from its start. The first version synced the evidence folder, the new download's folder and the
note of whose file it is before it dialled: four syncs, each behind whatever else the disk was writing. They now
happen off the loop, once the peer runs. Only a new identity is still synced first, since a ticket depends on it.
