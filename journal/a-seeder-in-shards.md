# A seeder in shards

**The problem.** A seeder stopped near 20 Gbit/s on any number of cores. [Timing its pacer's lock](a-packet-loop-without-tasks.md#a-seeder) showed nearly two of its five threads asleep on it, while cores stood idle.

## The design

Only the transport is in shards. Each is [the packet loop](a-packet-loop-without-tasks.md) that a player has, with a pacer and with sockets of its own on the one port. One node serves them all, and the workers still mix.

| question | what we chose | what lost, and why |
| --- | --- | --- |
| How many? | One at first. They double whenever a loop has used half a core for 200 ms, up to three for every four cores. | One for each core from the start: a seeder with a slow line, or one of the lab's, would pay for that many threads' wake-ups, and we cannot know its line beforehand. |
| Which shard has a link? | The one that reads its packets. The system deals senders out by address, any thread may give any pacer a packet, and the link is then handed over. So growth, a moved link and the answer to a dial need no rules of their own. | A filter in the kernel that deals by the link's id: a handshake's last flight has no id, so a link's first packets would overtake it, and the number of shards could not change. Passing packets on through queues: a copy and a wake-up for each, for ever. |
| The uplink | One budget and one estimator, under a lock that is held for a few sums, three times a chunk. | A part of the rate for each shard: what a shard cannot use is lost, and the estimator takes that for a full line. |
| Fair shares | One virtual time. A shard sends Bulk if no other has a frame that ends over a round sooner, or else only once half of the bucket has gone unused. | First come, first served: a link's share would depend on how many others its shard has. Strict order: the threads would have to wake each other for every frame. |
| Memory | One budget, in atomic totals. A shard closes links only while it holds more than an even part. | Even parts: hoarders choose their ports, so they could fill one shard and pause all blocks at a sixth of the price. |
| Uploads as a machine in each shard | Not built. | The node's thread takes under 0.4 of a core at 23 Gbit/s. |

A second server still cannot join a port that is in use: the first socket is bound without `SO_REUSEPORT`, and gets it only when the second shard starts.
Links that we dialled, or are downloading from, stay in the first shard with the controller of the downlink. A link that has moved and is asked for blocks later is under its own shard's controller.
