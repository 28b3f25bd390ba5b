# Sizing a launch

This is the working behind [the guide to capacity](../docs/guide/capacity.md), as it stood at 8d381e4a.

For `scenarios/kestrel-nat.toml`: 40 GB, 250,000 players within 30 minutes, 5% of them attackers, everyone done two hours after
release. Each figure is marked *measured*, *modelled* (by [the flow model](../lab/model/README.md)) or *worked out*. The players' links are our
assumption: a fifth at 100 Mbit/s up, 56% at 25, and 19% at 10 with only 75 down. Four in five are behind NATs, a quarter of those
symmetric, and none has IPv6 or a mapped port.

| | provide | why |
| --- | --- | --- |
| origins | 4, each with 16 cores, 4 GB of memory, an NVMe disk and 10 Gbit/s | two carry the launch; each tags the whole patch for every key |
| seeders | **8 Tbit/s** of uplink in all: 800 of 10 Gbit/s, or 8,000 of 1 Gbit/s | they send 5.0 PB, where a plain CDN would send 10.0 |
| if players' uplinks may be half as fast | **10 Tbit/s** | see below |
| relays | the origins' own, with a few Gbit/s to spare each | not measured at this size |
| preloading | by the swarm, a day ahead; 8 minutes at best | 40 GB for each seeder: 32 TB for 800 |

## Seeders

*Modelled*, on one peer in fifty. A plain CDN would send **10.0 PB**, one patch to each player, and would need 11 Tbit/s to do so in two hours.
[A signed deadline](../docs/guide/capacity.md#lower-the-bill) trades the players' waits for the bill:

![The bill falls from 5.0 PB with no deadline to 2.8 with one of two hours, and 0.2 with one of three](../docs/guide/bill.png)

| players' uplinks | seeders, Tbit/s | signed deadline | the studio sends | wait: p50, p99 | the last save |
| --- | --- | --- | --- | --- | --- |
| as assumed | 12 | none | 6.17 PB | 51, 82 min | 109.9 min |
| as assumed | 8 | none | 5.04 PB | 70, 81 min | 108.6 min |
| as assumed | 6 | none | 4.22 PB | 81, 84 min | 112.4 min |
| as assumed | 5 | none | 3.76 PB | 89, 92 min | 121.3 min: **too late** |
| as assumed | 8 | 120 min | 2.78 PB | 110, 119 min | 119.9 min |
| as assumed | 8 | 135 min | 1.85 PB | 125, 134 min | 134.7 min |
| as assumed | 8 | 150 min | 0.91 PB | 140, 148 min | 149.5 min |
| as assumed | 8 | 165 min | 0.35 PB | 148, 157 min | 159.9 min |
| as assumed | 8 | 180 min | 0.19 PB | 151, 159 min | 166.2 min |
| as assumed | 5 | 120 min | 2.69 PB | 111, 119 min | 124.5 min: **too late** |
| halved | 8 | none | 6.55 PB | 95, 100 min | 130.1 min: **too late** |
| halved | 10 | none | 7.05 PB | 80, 85 min | 114.8 min |
| halved | 10 | 120 min | 6.16 PB | 112, 121 min | 124.1 min: **too late** |

The bytes are those of blocks; packet headers add about 6%, as they do at a CDN. [capacity.json](../bench/results/simulated/capacity.json) has the rows.
The model's slowest waits have been [up to 8% too short](measurements-by-build.md#large-launches), so do not plan on a row with only minutes to spare. Its bills have been 3 to 4 points too low.

- Without [a pace](../docs/guide/capacity.md#lower-the-bill), seeders send as fast as they can in a launch, so **every seeder beyond what the deadline needs raises the bill**. It shortens the median wait, and not the tail.
- Players' uplinks come to about 9 Tbit/s. Each Tbit/s that they lack must come from seeders.
- At 75 Mbit/s the patch takes 71 minutes, and 76 with headers. Those players give way to faster ones for a while.
- Each player wants four seeders, so the seeders need a million places in all. A seeder finds its own number: 2 Mbit/s of a full uplink for each, at least 192, and at most
  256 for each core. So 800 seeders of 10 Gbit/s have about 1,250 links each, and room for 2,048.
- *[Measured](measurements-by-build.md#a-seeder)* on loopback: 8 cores send 2,000 players well over twice that, and about that much while a quarter of them are hostile, in under 1 GiB besides the page cache. A seeder maps that cache, so watch its `RssAnon`. Give a
  10 Gbit/s seeder **8 cores, and 48 GB of memory** so that the patch stays in the page cache. Allow one core for every 3 Gbit/s of a wider line; more than 8 cores have not been measured.
  Run it on Linux, where it starts [more threads for sending](../docs/hacking.md#how-a-peer-runs) as it needs them. Elsewhere it has one, which sends about 10 Gbit/s at most.
- A 1 Gbit/s seeder with less memory than the patch reads one to two bytes from disk for each that it sends
  (*[measured](a-seeder-with-a-cold-disk.md)*), so give it an SSD good for 300 MB/s, and two cores.
- Routes are four or five hops at most, and the busiest of 8,000 seeders forwards 10 Mbit/s of tag pages (*modelled*).

## A million players and 150 GB

*Modelled*, in one region, from scenarios that have one peer in a hundred: `patchswarm-lab sim scenarios/million-cold.toml`, and likewise `million-preload` and `million-hotfix`. The lines are our assumption, and range from 20 Mbit/s to 10 Gbit/s.
Seven players in ten upload, at most three copies each.

| launch | seeders, Tbit/s | the studio's share of the bytes | the slowest 1% of each kind of line |
| --- | --- | --- | --- |
| a pre-load over 48 hours, in which every player stays online | 11 | 1% | All have it before the release, the slowest lines only just. |
| no pre-load; each player is paced to two hours | 100 | 41% | 119 minutes from 300 Mbit/s up. At 80 Mbit/s, 1.11 times the line's own time. At 20, 1.15 times, which is the aim. |
| a hotfix of 2 GB, for players who have the game | 100 | 57% | Under four minutes from 80 Mbit/s up. At 20, 1.11 times the line's own time. |

On the real state machines, `million-160` has the cold launch's lines on three continents, with 160 players and a 25th of the patch and the times. In one simulation the studio sent 46%, the fast lines
waited 118 minutes when scaled, and lines of 80 and 20 Mbit/s took 1.07 and 1.08 times their own time.

A pre-load costs more if players switch off once they have it. We have no figure for that.

## Origins

An origin tags every generation that is in demand, under many keys at each read, so the patch can stay on its disk. For keys 5 s apart
([how we know](tagging-far-ahead.md)):

| | 40 GB | 150 GB | |
| --- | --- | --- | --- |
| cores for tagging, with GFNI | 0.8 to 1.5 | 3 to 5.5 | *worked out* from one page's time, at best and on busy hyperthreads |
| with only AVX2 | 5 | more than its 8 workers | *worked out* from a run without tripwires |
| memory for pages made ahead | 0.12 GB | 1.6 GB | *modelled*; the first was also *measured*, within 1 GiB for all |
| reads, once it is ahead | 150 MB/s | 150 to 175 MB/s | *modelled*; the first *measured* 220 to 340 after six minutes |
| after a start, pages are missing for | 1.5 to 4 minutes on four busy hyperthreads | one read of the patch at best: a minute at 3 GB/s, 13 at 200 MB/s | *measured*; *modelled* |

Four busy hyperthreads could not keep up with 150 GB at all. Restart origins one at a time. An origin uses five of every eight cores for tagging, and eight at most. Blocks that it uploads are further reads.

*[Measured](origin-under-load.md)* without tripwires: one origin on 8 cores, with half of the launch's control load.

| | |
| --- | --- |
| besides tagging | 2 to 2.5 cores, and under 0.5 GiB |
| uplink | 0.6 Gbit/s of tag pages, and about 1.5 just after a key, which tripwires make 0.9 and 2.3; about 30 MB of its log for 12,500 culprits |
| newcomers | 278 a second, the peak; of a crowd of 1,000 at once, nearly all are in within 2 s |
| stamps, p99 | 6 to 16 ms, also in a stampede and after a start; 11 ms in the latest mass conviction, and 415 ms in an earlier one, against a target of 100 |
| 12,500 convictions at once | all are named to every link 1.4 s after the key, or 3.1 s in that earlier run. The way down five hops to the slowest links takes 2.3 s more, and the deadline leaves 5 s for both: see [the journal](two-thousand-links.md#a-mass-conviction-down-to-the-foot) |

Tagging does not shrink with more origins, since each has its own keys and tags the whole patch. It grows with the patch's size, and
with a shorter key interval. The load did not include uploading blocks, which costs about 2.3 core-seconds a GB, or one core for every 3 Gbit/s.
Origins are half a per cent of the sources' uplink, so little rests on that. Eight cores leave little for that, and on cores
shared with other tenants an earlier build fell seconds behind. Give it sixteen of its own; that has not been measured.

After a withdrawal, seeders that are left running [call each origin ever less often](../docs/spec/games.md#spreading-the-ledger), and stop after an hour, or after a day if it is silent.

**Start the origins before the seeders.** An origin learns of seeders when they start, and introduces newcomers to those that it knows.
It keeps them in its state folder, which should outlive a restart.

## The key interval

A culprit must be expelled in two key intervals, and the first may go on waiting for a key. In the second its evidence crosses the route seven times, so this must fit (*worked out*):

    7 × hops × (half a round trip + queue) + 8 KiB × culprits behind one line / its uplink + 32 B × all culprits / downlink

`release` and `push` print how many culprits behind one line that leaves time for. They assume two hops, round trips and queues of 100 ms, lines of 2 Mbit/s up and 20 down, and 12,500 culprits in all.

| key interval | 2 s or less | 3 s | 5 s | 10 s |
| --- | --- | --- | --- | --- |
| culprits at once | 0 | 22 | 83 | 236 |

It is a rule of thumb and no guarantee. Shorter intervals do work on faster paths.

## Players behind NAT

*Modelled:* NATs do not lengthen this launch: an earlier model gave the same score and p99 wait with them and without. A wait of over
an hour leaves time to find neighbours, and every player can reach the seeders. Symmetric NATs add about 30 s to a cable player's
median wait. The origins put through 54 million calls, about 2,000 a second each, and 1.4 million calls take a scan. The count includes
attackers, who in the model never stop dialling. No origin has been measured under that load.

*Worked out; no run has had many players registered with one origin.* A player behind a NAT holds no connection for being called. It
[registers](../docs/spec/transport.md#nat-traversal) with one origin by a datagram every 20 s. If four in five are behind one, each of four origins
answers 2,500 of those a second, which is 4 Mbit/s in and 1.4 out. One origin has room for 262,144 players, in about 70 MB. When that is full, the addresses with the most entries lose some. Each dial
between two such players costs it four more datagrams.

Only a link that finds no direct path uses a relay, and players avoid those: they dial others first. Such a link is asked for blocks
only while direct ones bring less than 1 Mbit/s. `--relay-mbit` holds each client to 2 Mbit/s, so a thousand starved players
add 2 Gbit/s. Relayed traffic is not counted in `--up-mbit`.

A player whose UDP is blocked holds a TCP connection to each of its four seeders, and takes the whole patch from them. If one in
twenty-five is, they need 4% of all the launch's bytes from the seeders, and upload nothing.

A relay takes as many connections as the limit on open files allows, less 256 for the server's own work, and 16,384 at most.
When it is full, the address with the most connections loses its oldest. Its clients' frames take 64 MiB at most, which they share by address.

## Preloading the seeders

*Worked out.* A seeder takes 5.3 minutes to receive 40 GB at 1 Gbit/s.

| how | time |
| --- | --- |
| copied from the four origins alone | 18 hours |
| from a store or a CDN with 1 Tbit/s | 43 minutes |
| by the swarm: each runs `patchswarm get --linger`, then `seed` on its output | 8 minutes (*modelled*: `scenarios/kestrel-preload.toml`) |

The last assumes disks that write at line rate, and has not been run.

A seeder hashes its file once more in the background when it first starts, and serves meanwhile.
