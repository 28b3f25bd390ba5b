# Who asks, and when: offers instead of request queues

> **Replaced** by [Standing credit](standing-credit.md).

## The problem

In a launch nearly every uplink is full and most downlinks are not. The usual answer is for
receivers to keep requests queued at every neighbour. With coded blocks that is costly: a request
reserves part of a generation, so a generation waits for the slowest queue that holds a piece of it,
and a sender that wants to favour someone can only do so by letting the others' requests rot.

## What we built

A sender says when it is about to have room (`Offer`). The receiver picks a generation only then, or
lets the offer stand if its own downlink is full. A request is therefore served within a few hundred
milliseconds, and both ends can change their minds after every batch.

**First version, to commit 0d9fdb9: an offer was a credit of so many blocks.** It scored well at once
in the simulator (`launch-100` 1.18), which hid what was wrong. A seeder offered 100 ms of its uplink,
76 blocks; the receiver took two at a time and kept the rest. Soon every neighbour held credit, the
senders no longer chose anything, and their queues grew until they cut honest peers as stalled.

**Second version, commit 15ca41c: an offer is good for one request.**

| simulated, one seed | credit | one request |
| --- | --- | --- |
| `launch-100`: honest links cut | 78 | 2 |
| `launch-100`: blocks in a seeder's batch | 2.1 | 8.4 |
| `launch-100`: redundant blocks; overhead | 3,455; 1.38% | 186; 0.46% |
| `ten-colluders`: honest links cut | 81 | 0 |
| `launch-100` and `ten-colluders`: score | 1.18, 1.18 | 1.18, 1.20 |

The score did not move; the waste did, and with it the CPU, since a mix reads a whole generation
however few blocks it makes. The same commit made the end of a download less eager. We had
re-requested any block that was late by twice another sender's latency, but a block that is already
mixed arrives despite the cancellation: nine in ten redundant blocks came in the last four seconds.

## What went wrong later

- **Counting every queued block against one backlog** let a neighbour that asks and does not read
  stop all offers. Blocks that should have left by now no longer count, once a later one has left.
  Without that condition [a late uplink drowned itself](many-machines.md#why-the-first-10000-missed).
- **Taking the oldest offer after a cancellation** passed a player's last blocks from one trickling
  attacker to the next: a p99 wait of 37 s against 21. Senders that stalled now go last and rest.
- **Cutting a late sender** made overload worse, since each new link is a handshake. On a saturated
  machine `ten-colluders` cut up to 1,078 honest links. Lateness is now judged against the usual
  latency, and only a sender that delivers nothing three times running is cut.
- **Trying a stranger's first blocks against the last public key** (commit 6719d21) catches a
  careless polluter in a round trip. We expected it to blunt `rejoin`. It did not (overhead 16.6%
  with, 16.2% without): the attacker only comes back sooner. Removed.
