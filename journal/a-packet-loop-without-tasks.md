# A packet loop without tasks

The loop is built. The skeleton that came first, and the trials named below, are in `bench/loop` of commit f5d789a9.

**The problem.** A player costs about what libtorrent does, and its profile is flat, so [three rounds of tuning](cpu-per-gigabyte.md) found little. A seeder stops near 20 Gbit/s on any number of
cores. We proposed to rewrite the loop with no tasks, its links in one array and no allocation, and expected it to fall to a third or a half. That would replace the pacer, with every mend in it.
So we first built a skeleton around the real handshake, cipher, channel, pacer, controllers, node and jobs, and ran it among real peers.

**What it showed.**

- Without tasks the loop costs 0.76 to 0.80 of today's. With a period of 25 ms as well, it costs 0.58 to 0.63.
- Arrays, reused buffers and running the node once a wake-up gain 0.01 more. **So the pacer and the channel stay as they are.**
- A whole player falls to 0.65 at 4 Mbit/s, 0.76 at 50 and 0.96 at 300. The loop alone cannot halve a player's cost.
- Shards carry about 1.5 times as much on eight cores, and use every core.

## A player

All kinds ran in one launch of `bench/loop/run.py`, on three or four cores of a busy Xeon, in `quick` builds of a79cdff0. Each figure is one run's processor time over the product's in that run.
At 4 Mbit/s there were 32 players, and every promise held in every run but those of waiting players, who cannot finish. No launch had attackers, NATs or delay, and we did not measure pings.

| | 4 Mbit/s: loop | all threads | 50: loop | all | 300: loop | all |
| --- | --- | --- | --- | --- | --- | --- |
| the product, in per cent of a core | 2.0 to 2.4 | 2.5 to 3.0 | 3.5 to 4.3 | 6.1 to 7.5 | 6.7 | 21.7 |
| no tasks, and today's period of about 10 ms | 0.76 | 0.80 | 0.79, 0.80, 0.77 | 0.92, 0.87, 0.86 | 0.87 | 0.96 |
| **25 ms, and the pacer saves up a period** | **0.58, 0.58** | **0.65, 0.65** | **0.63, 0.61** | **0.77, 0.75** | | |
| that, and the node advances once a wake-up | 0.58, 0.58 | 0.65, 0.65 | | | | |
| that, with arrays and reused buffers instead | 0.57, 0.57 | 0.64, 0.64 | | | | |
| arrays and mimalloc | 0.52, 0.53 | 0.60, 0.60 | | | | |
| all of those | 0.52, 0.51 | 0.59, 0.58 | 0.60, 0.60 | 0.74, 0.75 | | |
| all, and 50 ms | 0.41, 0.42 | 0.51, 0.51 | | | | |

At 4 Mbit/s the kinds' median waits were within 0.4 s of each other. At 50 the skeleton's were 0.3 to 1.4 s longer, of 44, which must be watched.
The skeleton in the tree uses the pacer unchanged, so it takes 25 ms only on slow lines. After the mends for real lines it still cost 0.80 and 0.89 at 50 Mbit/s, in one run.

| an idle player, one run each | the product | 25 ms | 100 ms |
| --- | --- | --- | --- |
| waits, on a trickle of 0.2 Mbit/s: per cent of a core; wake-ups a second | 1.34; 99 | 1.06; 40 | 0.58; 10 |
| has saved | 0.19; 27 | 0.12; 15 | |

**The limit.** `floor.c` took 0.29% of a core at 10 ms and 0.19% at 25, on the same cores some minutes later. The cipher, signatures and the lab's routers add 0.2, so a slow player's loop cannot go under about 0.4%. The skeleton takes 1.25 to 1.39.

**Where the time goes** at 4 Mbit/s, in per cent of a core, by `perf`:

| | the product | no tasks | and 25 ms |
| --- | --- | --- | --- |
| tokio, and the driver's and transport's glue | 0.40 | 0.06 | 0.03 |
| the node | 0.30 | 0.26 | 0.22 |
| channel, pacer and controllers | 0.27 | 0.26 | 0.19 |
| the standard library's iterators, maps, copies and clocks | 0.45 | 0.36 | 0.29 |
| the allocator | 0.12 | 0.13 | 0.11 |
| cipher and signatures | 0.11 | 0.12 | 0.11 |
| the kernel: sockets | 0.20 | 0.20 | 0.17 |
| the kernel: sleeping, waking, and the rest | 0.17 | 0.14 | 0.10 |
| the lab's routers | 0.12 | 0.11 | 0.10 |

So the async machinery is a quarter of today's loop. Running cold is at most another sixth: the same code costs that much less in 40 wake-ups than in 100, and also makes a quarter fewer sends. The rest is work for each packet, block and tick, spread over everything.
**That is what stands in the way.** Only fewer packets and messages, and a node that does not scan its links twenty times a second, will lower it. At 300 Mbit/s the workers are 70% of a player, and reading the page cache is about a third of them.

**A long period starves the uplink, unless the pacer knows.** At 25 ms a player uploaded 3.8 Mbit/s of its 20, since a capped link may make up for only 12 ms. At 50 ms a slow one lost 30%, to the bucket's depth of 25 ms.
With both following the period, they uploaded 19.4, and 1.56 of 1.59. But a period's bytes then leave at once, and stand in the home's queue for that long. So 50 ms is not for a line that somebody else is using.

## A seeder

`load-seeder` with 250 players a core and at most 2,000, on a 32-core EPYC, by turns, for 7 s after 10 s of joining. The lock was timed from inside. Each shard has its own socket, pacer and node, mixes its own blocks, and shares one atomic bucket.

| cores | the product, Gbit/s | cores used | the lock: share of the time held | threads waiting for it | shards, Gbit/s |
| --- | --- | --- | --- | --- | --- |
| 2 | 7.3, 7.8, 7.7 | 2.0 | 0.22, 0.23 | 0.36, 0.34 | 9.0, 9.5, (6.2) |
| 4 | 14.3, 13.1, 12.8 | 3.9 | 0.32 | 0.57 | 16.3, 17.2, (8.0) |
| 8 | 21.8, 15.5, 19.6 | 6.9, 5.7, 6.7 | 0.47, 0.50 | 1.7, 1.8 | 27.0, 31.6, (11.3) |
| 12 | 21.5, 23.1, 11.2 | 7.7, 8.4, 5.1 | | | 35.6, 30.8, (11.5) |

In the bracketed run the host kept the machine's cores waiting for 654 s, against at most 30 in the others. In the other two the shards used all their cores. The missing times of the lock were lost to a mistake in our script.

**The lock is a cause, but not as we had reasoned.** We expected it to be held all the time, at 0.6 s a GB. It is held for 0.2 s a GB, which would allow about 40 Gbit/s. But at half of that, nearly two of the five threads that use it are asleep on it, and cores stand idle.
We did not trace the runs of 15.5 and 11.2; the estimate of the uplink may still have been rising. The shards had no origin, so they passed on no stamps or pages, which flatters them a little. They took 1.2 GiB on eight cores against 0.4, since each had a whole pacer's budget.
They cost 1.7 to 2.4 CPU-s/GB up to eight cores, so twice today's rate also needs cheaper mixing and sending.

## The design

One thread, **the loop**, owns a port's UDP sockets and runs its pacers and its nodes. Whatever happens seldom stays as the tasks that it is today, on one **side thread**. The pacer keeps its mutex, which the loop takes once to read and once to send,
so those tasks need no rewriting. Each wake-up does this:

1. Read every socket until it is empty. Give each run to `Pacer::receive` with its arrival time, never earlier than the last. Send handshakes' and signals' datagrams to the side thread.
2. Give each owner a turn: its events, finished jobs and timers go to the node, and its frames to the pacer.
3. Pump, seal and send.
4. Sleep until the period ends. No packet or job ends it early. If nothing is due even then, wait for a packet, the waker or the next deadline.

```rust
// crates/net
pub struct Port { sockets: Sockets, lines: Arc<Lines>, rhythm: Rhythm, side: Handle }
pub trait Owner {
    /// `Ready` once it has ended. The waker is for the side thread's and the disk's news.
    fn turn(&mut self, events: &mut VecDeque<Event>, cx: &mut Context) -> Poll<()>;
    fn wake_at(&self) -> Instant;
    fn awaits_jobs(&self) -> bool;
}
impl Port { pub fn run(self, owners: Receiver<(usize, Box<dyn Owner>)>); }
impl Pacer { fn pump(&mut self, now: Instant, period: Duration, out: &mut Vec<Outgoing>) -> Option<Instant>; }
impl Rhythm { fn period(&self, is_playing: bool, has_arrival_times: bool) -> Duration; }
```

- **The driver** keeps `turn` as one future, which its `Owner` polls by hand. While it awaits the disk, packets go on and events wait, as now, so the order of record, memo and message is unchanged. The ten sources of `wait` are polled only after the waker has rung,
  which takes one flag. The skeleton has no such future, so measure this step against it. Events and receipts become plain queues. Workers ring the waker only when the loop is past its period, or for a verdict.
- **The period** is 25 ms, or the time that 400 KB take if that is less, and at least 1 ms. It is at most 10 ms in playing mode and without arrival times, and 1 ms for the first 300 ms and at an origin. A key waits half a period at each hop, so it is also at most a fortieth of the key interval.
  The bucket's depth and the scheduler's `LATENESS` become the period plus 15 and 2 ms. An acknowledgement that would fall due before the next wake-up goes now, or the sender probes for nothing.
- **Arrival times** come from `SO_TIMESTAMPNS`, which noq-udp already decodes. They are on the wall clock, so take each as an age, and keep it within the time since the last read. noq-udp has 96 bytes for control messages, and by our count a joined run with its time needs 112 over IPv4,
  so the ECN mark would be cut off: mend that first. `nap::own_delay` then remains only where there are no arrival times.
- **Handshakes** stay in `link/`, on the side thread, except the last step. `Door::on_finish` must run in the loop, because a link's first packets come straight behind the last flight. Cookies are answered there too, so that a flood wakes nobody else. The queue to the side thread is bounded, and drops.
- **NAT traversal, port mapping, repairs and probes** stay tasks, and send through the shared sockets as now. The sockets of a scan join the loop's `mio::Poll`, and only those that are ready are read. Rebinding a broken socket becomes a timer of the loop.
- **Relays and tunnels** stay tasks too. They hand datagrams to the pacer through `Inlet`, under its mutex, dated when they are read, and ring the waker. A relay's forwarding never touches the loop.
- **Several patches on one port** are several owners, found by the swarm's number in a link's. A player's run in the loop. An origin's or a server's release keeps its own thread for its node, behind an `Owner` that only forwards, so that no slow release or crowd holds up a stamp.
- **Windows** runs the same loop on `mio` and noq-udp. It has no arrival times that we know we can rely on, so it stays at 10 ms, and should gain only the first fifth. Most players are there, so try `SIO_TIMESTAMPING` on a real machine.
- **Shards** are one `Port` for each core, bound with `SO_REUSEPORT`, on Linux only. Each has its links, pacer and uploads, and mixes what it sends. One node still does admission, stamps, keys, pages and proofs, since origins must see one peer, and a ban must reach every shard.
  So `transfer::Upload` must become a machine of its own, told only which links may take and what is whole. That node's thread was 0.3 of a core at 20 Gbit/s with the uploads in it.
  The kernel deals callers out by address, so a link that moves, and the answer to a dial, reach the wrong shard: pass such packets on by a shared table of link ids. Shards share the bucket, and one estimator, which each tells its totals once a period. They divide the budgets of memory.
  We did not test a shared estimator or fair shares across shards. Until then, a seeder whose uplink is the limit keeps one shard.

| who | files | job |
| --- | --- | --- |
| 1 | `net/port.rs` and `net/rhythm.rs` (new), `socket.rs`, `lines.rs`, `bell.rs`, `event.rs`; deletes `nap.rs`, `sending.rs`, `socket/watched.rs` | the loop, the waker and Windows |
| 2 | `runtime/driver/{mod,turns,links}.rs`, `workers.rs`, `peer.rs`, `host.rs` | the driver as an `Owner`, the side thread, several patches; then the allocator |
| 3 | `net/{budget,feedback}.rs`, `pacer/pump.rs`, `channel/arrivals.rs`, `pacing/scheduler`, the simulator's naps | arrival times and the period; then fewer acknowledgements and echoes, and deadlines in place of the node's tick |
| 4 | `protocol/transfer/upload*`, `net/shards.rs` (new), `pacer/memory.rs`; deletes `pacer/lending.rs` | uploads as a machine, then shards |

**The order of landing.** Each step stands alone, and must keep `real-homes` and the fault tests passing.

1. `Owner`, as an adapter on today's runtime, so that the four can start. (1)
2. Arrival times at today's period, and then the longer period. This needs no new loop. Check pings with `bench/paths/manners.py`, and expulsions. (3) Beside it: uploads as a machine, in the simulator too. (4)
3. `Port` for players, with the driver polled by hand. Expect the loop at 0.6 of today's, against the skeleton in one launch. (1, 2)
4. `Port` for servers, with one shard, and the old sending tasks go. One thread sends less than today's several, so this lands together with the shards. (1, 2, 4)
5. The allocator, if a player stays within 64 MiB. Then delete the skeleton. (2)

## Tried in the product, and not kept

**Longer naps for a starved peer.** The period became 20 times the lateness of wake-ups beyond 3 ms, up to 100 ms, and the pacer saved up for it. With 64 peers on one core, about twice what it carries, the median wait fell from 69 s to 62, and players' share of the blocks rose from 25% to 43%.
Before sockets were emptied in every turn, naps alone took it from 77 s to 56, and in one pair from 125 to 70. But beside two busy programs on each core, the median ping rose by 45 and 36 ms, not 22 and 14, and the 99th percentile by 170, not 82 and 85. A long nap hides the downlink's queue and bursts the uplink.
Try it again with arrival times.

**Wake-ups are not why an overloaded swarm collapses.** That was our guess. With 128 peers on one core, 17 to 22% was delivered in a minute whatever the naps and ticks, up to 250 ms. The kernel already ran each peer only once or twice a second.
Each still had 50 to 140 datagrams a second, and signatures and ciphers, handshakes among them, were a fifth of the loops.

**A tick of 250 ms for a player that gets no blocks.** `bench/idle/run.py --waiting` fell from 0.87% of a core and 80 wake-ups to 0.60% and 55, and simulated waits did not change. But a cut-off player finds its way back tick by tick. Over six salts of seed 44017576, its worst expulsion went from 1.09 key intervals to 1.63,
or 1.46 if only players with a route slowed down. The node needs real deadlines first. Naps of 40 ms gave 0.56% against 0.69%, and both together 0.46%, so the target of 0.3% is out of reach of either.

**Decoding, hashing and tagging each strip in one pass.** At 300 Mbit/s the workers took 13.4 and 14.7% of a core, against 13.6 and 13.7. We did not try a bounded mapping: making one costs as much as a copy, and a player has memory for one or two generations.

The trials are in `bench/loop/trials`, as rough patches. `time-the-lock`, `save-up-and-advance-once`, `arrays` and `allocator` are against a79cdff0 with an early skeleton, `starved-naps` and `one-pass` against 54177526, and `waiting-tick` against bba0702a.
