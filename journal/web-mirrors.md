# When to turn to a web mirror

The pace here has been replaced by [one rule for all paid sources](the-bill.md).

How requests are made, and the times against curl, are now in [a later page](mirrors-behind-real-paths.md).

## The problem

A player whose UDP is blocked, whose clock is refused or whose origins are all down waited for ever, although every studio has a CDN
that could serve it. But each byte from the CDN costs the studio money and passes no MAC, so the swarm must stay first.

## Where the logic lives

The node gained only two inputs, one to reserve a generation and one to import it. Everything else is in `crates/mirror`, whose planner
owns no socket or clock, so the simulator runs the same code. `sim --random N --mirrors` adds a good, a lying and a trickling mirror
to each random launch.

A mirror cannot finish a half-gathered generation more cheaply than a new one. Source blocks are interleaved, so every range of the
file holds a part of all 32. The planner therefore takes untouched generations first, and then the emptiest.

An import overwrites the slots in which unchecked blocks wait. If they were simply lost, a polluter could send one bad block, stall until
the mirror took over, and have its block counted as rot. The job that writes the generation reads those blocks out first, and they
are judged like any spare. It waits for any write to those slots that has begun. `tests/rules/imports.rs` has both cases.

## How soon to give up on the swarm

`mirror_against_curl` (in `lab/testbed/examples`) times both on one kernel-shaped link to nginx: 128 MiB, 100 Mbit/s, 40 ms. `curl`
took 11.7 s each time. The machine was shared and heavily loaded. Each row is three runs with the origin dead and three with UDP blocked.

| patience without a link | time over curl's |
| --- | --- |
| 500 ms | 1.105, 1.119, 1.119; 1.099, 1.112, 1.106 |
| **250 ms** | 1.083, 1.097, 1.066; 1.070, 1.096, 1.082 |
| the same, once the swarm also had TCP | 1.083, 1.110, 1.064; 1.086, 1.105, 1.072 |

The target was 1.10, and two of the twelve runs at 250 ms missed it. The excess is about a second: on loopback, 0.1 s to start, the
patience itself, and 0.2 s to close the network at the end. The rest, which we did not split, is the ramp from one request to
eight and the last hash. On 500 Mbit/s and 80 ms, several connections beat `curl`'s one: 0.75 and 0.82.

We feared false alarms at so short a patience. A mirror's first request is for one generation, so one costs little, and in `launch-100`
there were none. With a mirror added, three runs of real processes at 80 MiB took nothing from it, with MAC shares of 0.89, 0.88 and
0.88 (0.89 without it). One at the full 256 MiB took 0.01%, at 0.96, and scored 1.164. A player on a path of more than about 100 ms
will probably take a generation or two before its first link opens.

A player without UDP can reach origins and seeders by TCP, and those links look direct. They do not count here, since such a player
would take a whole patch from the uplinks that the swarm needs most.

## Meeting a deadline

| option | verdict |
| --- | --- |
| wait until the mirror can only just finish | takes the least, but needs the link's speed, which is unknown until it is too late; not built |
| estimate the swarm's rate, and fetch the difference | the estimate is wild at the start; not built |
| **keep to a steady pace, and fetch the debt** | needs no estimate, and early generations are passed on to others |

The swarm may fall 5 s behind the pace before the mirror helps, and may bank no more than that. A least rate is the same mechanism.

In `scenarios/deadline.toml`, 20 real players take 76.9 s without a mirror (the median). Finishing early is what costs:

| goal | planned early by | last save | from the mirror | shortfall | ratio |
| --- | --- | --- | --- | --- | --- |
| 55 s | 4% and 1.3 s | 51.7 s | 33.6% | 27.7% | 1.21 |
| 51 s | **2.5% and 1.1 s** | 48.9 s | 38.5% | 33.7% | 1.14 |

The target was 1.2. Counting the 2% of blocks that imports made redundant, the second ratio is 1.17. The goals differ too, so only part
of the gain is the margin's.

## What is not done

- A request is for one generation, so a folder of small files costs a round trip for each file, with at most 32 under way.
- Requests are plain TCP, and fill the downlink's queue as any download does.
- The simulator's mirror has no limit on its uplink, and takes only what the swarm leaves of a downlink.
