# The mesh on slow uplinks

> **Partly replaced.** Its rules for dialling gave way to [One loop that dials](one-dial-loop.md).

## The problem

`kestrel-1k` gives a fifth of its players 0.5 Mbit/s up. That is 62 KB a second, and a handshake is
about 7 KB. `launch-100` scored 1.17 when `kestrel-200` scored 1.40 without any attacker, and a few
slow players never finished at all. Traces of single peers in the simulator showed three causes.

**Dialling fed on itself.** A dial that took 0.8 s was taken for dead and another was started, and
late stamps made a peer search harder. On a slow uplink both were caused by its own handshakes. Now a
slow handshake holds dialling to one at a time (commit d43f6e5). Real machines then showed the same
loop inside the transport, whose rate limit ran into debt (commit c18e5c4).

**Full peers started chains of redials.** A full peer evicted any link idle for two intervals, which
on a slow uplink is most of them, and the evicted peer dialled someone else who was full. In a swarm of
400 with four seeders, about a thousand links a second were reported for the whole launch. Idle now means
four intervals and twelve seconds, and peers back off from full seeders.

**Expelled attackers kept calling.** A caller's key is known only after the handshake. Two calls a
second took about an eighth of a slow player's uplink. A culprit's address and port are now ignored for a
minute after it calls.

## Degree

Each link costs a status, a list of ranks and their acknowledgements every interval. On `kestrel-200`
with simpler attackers, one seed, commit ea3fcaa:

| players dialled, most links | score | the slow players' score | honest links cut |
| --- | --- | --- | --- |
| 10, 32 | 1.343 | 1.271 | 27 |
| **7, 24** | 1.341 | 1.233 | 7 |

With the earlier scheduling, dialling four scored 1.415 against 1.401 for six.

## Expelling from a slow uplink, on real processes

Real processes once [missed promise 4a in three runs of six](what-a-ticket-buys.md#pacing-answers-to-callers). `scenarios/slow-crowd.toml` with `--net kernel` on three busy cores
missed it in four of four. Each time a slow player was the only victim, and its accusation took 4 to 6 s to get anywhere. We printed each pacer's
budget twice a second, and found three causes.

**The evidence lane got nothing.** It waited for a bucket with no debt, while callers' handshakes and the control lane may run one up. In a crowd it
sent no byte for seconds, with up to 350 KB of suspects queued. Three changes made for other reasons mended that: a sketch in place of the block,
[a cheaper handshake](opening-a-link.md), and a share of the uplink for evidence.

**New links hid the queue.** A link learns its base delay from its first chunks. If the modem's 370 ms queue is full by then, it reports no queue, and the
lowest witness is believed. Slow players sent at 1.7 times their line, losing up to a third. In the estimator's model, four new links a second
raise the rate without end. Now a link under 2 s old cannot deny a queue while packets are being lost to overflow, which holds the model's load to about 1.03.
Its queue stays at 100 ms, so this is a bound and not a cure.

**The processor.** With 160 processes on three cores, turns of the loop came 200 to 400 ms apart, and every variant missed in two to five runs of eight. We mended nothing there.

| `slow-crowd`, slowest expulsion in intervals | seeds 1 to 4 |
| --- | --- |
| before (1569cca) | 4.84, 2.22, 3.72, 2.66 |
| after (01e7614) | 0.98, 1.05, 1.09, 1.03 |

To tell the changes apart we made it harder: a 3 MiB patch, a round trip of 40 ms, the snipers arriving in the first 12 s and the crowd from 4 to 10 s.

| | slowest expulsion | KB lost by a slow player |
| --- | --- | --- |
| all but the rule for new links | 1.88, 1.68, 1.19, 1.35 | 590, 74, 94, 105 |
| **with it** | 1.05, 1.65, 1.38, 1.40 | 157, 75, 55, 114 |

So it takes off the worst case, and four runs show no more than that. Before evidence had its share we also tried spacing handshakes while evidence waits, with excerpts
on the control lane, as local edits. The mean of ten runs went from 1.54 to 1.45, but one missed (2.04) where none had, so we dropped both.

**Open:** the first guess at the uplink is 2 Mbit/s, so a slow player overflows its queue for a second or two when it first uploads. The harder launch's worst
cases fall there. `padded-stamps` once took 1.92 intervals on real processes; six new runs took 1.10 at most, and we never found the cause.

## What is left

A cable player's uplink carries blocks for about 75 to 80% of its rate and a slow player's for 60%,
against 92% on fast links. The rest is acknowledgements for a downlink ten times as fast, requests,
statuses and handshakes. And because the last arrivals' time is fixed, each percent of capacity lost
adds more than a percent to the wait. This, and about 0.1 for attackers who take without giving,
is the gap between `kestrel-200` at 1.4 and `launch-100` at 1.15.
