# The decisions that stand today

These decisions shape the system. Each links to the entries that give the problem, the options and the measurements. [The
glossary](../docs/spec/README.md#glossary) explains the terms. A score is the slowest 1%'s wait over the least that the links allow,
and the scores here are from the trial that decided each question, so they are not [today's](../docs/performance.md).

## 1. Origins publish masked tags, and no tag travels with a block

In most homomorphic MAC schemes a block carries its own tag, so an attacker can spoil the tag of a good block and get an honest
peer blamed. We have the origins sign the tags of the source blocks instead, and each receiver computes the tag that a block
should have. The tags are masked until their key is disclosed, because bare tags of a known file would let anyone forge. The price
is that every origin must tag the whole patch again for every key. It does so for many keys at each read. Three short keys within each
interval, which can only fail a block, give expulsions their slack.

[Masked tags in signed pages](mac-and-tag-pages.md), [Slack for expulsions](slack-for-expulsions.md), [Tagging far ahead](tagging-far-ahead.md), [Tag pages in a file](tag-pages-in-a-file.md)

## 2. A nonce, and not a clock, shows that a key was still secret

TESLA relies on synchronised clocks, and a paused or frozen machine would then accept forgeries. Our peers have an origin sign a
fresh nonce. Nonces are batched in Merkle trees on their way up through the swarm, so an origin's work does not grow with the
number of players. Clocks are still checked, but no block's safety depends on that.

[Stamps, keys and tags through neighbours](sealing-through-neighbours.md), [Judging clocks by round
trips](clocks-by-round-trip.md)

## 3. Only a proof expels, and a proof is 3 KB

A failed MAC could be the fault of an origin's disk, and a whole block is too large to send to everyone. We interleave the source
blocks, so that 32 bytes of a block depend on just one KiB of the patch. A proof is then two chunks and their hash paths, and
needs only the manifest to verify. A witness on a slow uplink sends a sketch and one chunk, and not the block.

[A proof is one column](proofs-of-one-column.md), [Accusing with a sketch and one chunk](a-sketch-and-one-chunk.md)

## 4. Expulsions spread as a signed log, and proofs are fetched on demand

When every peer fetched every proof, that was 5% of all that a player received in a launch of 10,000, and expulsions were late.
Origins now sign the culprits' ids into logs, at 32 bytes each. A player fetches a proof at once only if that culprit calls it, and [collects the others](bugs/a-partition-let-a-culprit-back-in.md) only [while they are new or it is idle](proofs-on-a-busy-line.md). This
replaced twelve ways of spreading an expulsion with two.

[One log of culprits](one-log-of-culprits.md)

## 5. Identities cost a ticket, and all other misconduct costs a temporary ban

An expulsion means nothing if a new identity is free, so the studio issues one ticket to an account. Stalling, flooding and
useless blocks leave no proof, so they lead only to a ban that ends. A peer keeps one record and one budget of bytes for each
identity, which reconnecting does not reset.

[What a free key buys](what-a-free-key-buys.md), [What thousands of tickets can do](many-tickets.md), [One table of
conduct](one-table-of-conduct.md)

## 6. Unchecked blocks wait in the output file

A fast player receives hundreds of megabytes between two keys. Holding them in memory took five times the memory and saved no
time, and a cap on that memory cut the speed to a small fraction. Each block therefore waits in the part of the file that its
generation will occupy, and is decoded in place. Where the line or the save would wait for a key, the hash settles a full set at once.

[Where held blocks wait](where-held-blocks-wait.md), [No line and no save waits for a key](no-wait-for-a-key.md), [Saving the output](saving-the-output.md)

## 7. Uplinks go to whoever is furthest behind

The aim is the slowest players' wait. Serving those who expect the longest wait took a simulated launch from about 1.40 to 1.15,
and cost the median player a second or two. A player whose own downlink is the limit is measured against what that downlink
allows. This rule, and not the coding, is where most of our lead over BitTorrent comes from. Coding pays when seeders are scarce.

[Who is served next](who-is-served-next.md), [Fair waits, when downlinks differ](fair-waits.md), [Uneven lines](uneven-lines.md), [Prices or forecasts](prices-or-forecasts.md),
[What recoding buys](what-coding-buys.md)

## 8. Receivers keep requests queued at senders, and say what they already have

We first had senders offer their free capacity, which needed an estimate of every round trip and failed on long paths. Now each
link has a credit that grows with what it delivers. A request also describes the blocks that the receiver has, so that the sender
never mixes a useless one. Requests are large where they can be, because a mix reads a whole generation however few blocks it
makes. So a player with a full uplink has its takers wait for turns.

[Standing credit](standing-credit.md), [Avoiding useless blocks](useless-blocks.md), [The cost of a
payload](the-cost-of-a-payload.md), [Whole batches, in turns](whole-batches-in-turns.md)

## 9. One pacer controls the whole uplink

A peer sends to each of its two dozen neighbours only now and then, so a congestion controller for each connection never learns
the uplink's speed. One pacer finds it from one-way delays, keeps the queue short, and lets keys and evidence overtake blocks on
all links. A QUIC library's own BBR did worse when we tried it. A busy server has several pacers, but they spend one budget, in one order.

[A seeder in shards](a-seeder-in-shards.md), [Congestion control](congestion-control.md), [One governor for both directions](one-governor.md), [A full downlink](a-full-downlink.md), [Queues that drop](queues-that-drop.md), [BBR under the
pacer](bbr-under-the-pacer.md)

## 10. A TLS handshake opens a link, and our own packets carry its data

QUIC's streams cost twice the processor time of simple packets of our own. Once frames had left them, the QUIC library only shook
hands, and for that we carried 115,000 lines with 23 patches. So a link now opens with rustls, one flight to a datagram, and its
packets are encrypted with secrets from that handshake. An idle link takes 8 KB where it took 114. The price is a reliable
transport of our own, and one more round trip for each dial, since a caller always proves its address first.

[Packets beside QUIC](packets-beside-quic.md), [Links without iroh](links-without-iroh.md), [Attacking the
handshake](attacking-the-handshake.md)

## 11. The studio's own servers get players through NATs

No outside service is used. Origins introduce players to each other over UDP, and permit a rationed port scan when one of the two
is behind a symmetric NAT. Relays are a last resort, since they spend the studio's bandwidth. So is a web mirror, which serves the
players whom the swarm cannot. Origins and seeders give [only what players fall short of](the-bill.md). With [a list of seeders](a-list-of-seeders.md), those introduce players and put their calls through, and the origins are the fallback.

[Symmetric NATs](symmetric-nats.md), [Blocked UDP, port mapping and housemates](other-home-networks.md), [When to turn to a web
mirror](web-mirrors.md)

## 12. A game has one swarm, and each player fetches a part of one release

A release holds the whole build and a delta from each older version. Making them one patch lets all their players share tickets,
keys, expulsions and neighbours. The updater knows each piece of the game by its hash, so installing, updating, repairing and
resuming are the same operation. The swarm knows objects by their hashes too, so one node holds several releases, and a hotfix breaks no link.

[Updating an installed game](updates.md), [The swarm outlives a release](the-swarm-outlives-a-release.md)

## 13. The protocol does no I/O, and an outside checker judges every run

The same state machine runs in the product and in a simulator that replays from a seed. A checker that knows the true patch judges
the records of both against the promises. We test the tests as well, by removing rules and building subtly broken peers, which
must then be caught.

[What the random launches found](what-the-simulator-found.md), [A checker that can fail](a-checker-that-can-fail.md), [Do the
tests guard the eleven rules?](the-eleven-rules.md), [An independent check](an-independent-check.md)

## 14. Only a confirmation of the game's ledger changes a game

A withdrawal had to reach the player, and whatever lost it on the way let the release in. Each fix closed one more way. Now silence
is no answer: an update needs an origin's stamp for a fresh nonce. That stamp names the game's ledger, one signed document that is changed by
compare-and-swap, and which an origin reads again after each start. If no origin answers, only the store's own address confirms, and never a cache.
The price is that `withdraw` needs every origin, and that a game with no store is not updated while every origin is out of reach.

[The ledger](the-ledger.md), [An origin after a start](an-origin-after-a-start.md), [Who says yes](who-says-yes.md), [Only a yes changes a game](only-a-yes.md), [Attacking the yes](attacking-the-yes.md), [Simulating
withdrawals](simulating-withdrawals.md)

## 15. A repair writes only what matches its hash

A download decodes in place, but the bytes that a repair would replace may be sound, or somebody's edit. So its blocks wait in the
state folder, and only a whole generation that matches the manifest reaches the file. The price is up to 3 GiB of free disk.

[Repairs go through a spool](repairs-in-a-spool.md)

## 16. An install has one state, and its files say what it is

"Ready" was one bit in a note, and real runs showed it wrong in five ways. An install is now unrecorded, holding a release, or
committing to the next, and what a killed run has done is worked out from the files. One pure function chooses each step of an update. `release` and `update` also tell the next
release from another game by comparing files, since that needs nothing from the studio. It is a guess, so each has an override.

[One state for an install](one-state-for-an-install.md), [One planner](one-planner.md), [Guarding a release](guarding-a-release.md)

## 17. A fetch from a mirror keeps what it has, and learns from each failure

Requests that were all or nothing left players at 0% behind real proxies and caches. A fetch now goes on from the byte that it has
reached, waits before it asks for less, and lets a cold cache fill once. The swarm may overtake a slow fetch, so patience costs
nothing.

[Mirrors behind real proxies, caches and CDNs](mirrors-behind-real-paths.md)

## 18. Every format that we ship opens for good

A manifest of the first release was once called damaged, because its format had changed and its number had not. A changed format
now gets a new number, and the tests open files that each earlier release stored. So changes to a format are designed together.

[Guarding a release, and opening what users stored](guarding-a-release.md), [The formats of a live
game](formats-of-a-live-game.md)
