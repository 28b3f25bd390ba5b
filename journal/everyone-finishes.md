# Everyone finishes

> **Partly replaced.** The rations gave way to [One log of culprits](one-log-of-culprits.md), and the rule for probation to [One table of conduct](one-table-of-conduct.md).

## The problem

In 11 of 10,000 [random launches](what-the-simulator-found.md) (`98d2a0d`) a player never saved. We traced them all, and seed 700275, by
counting whom each peer traded blocks with and what else its line carried. None was a deadlock, and neither gate was at fault.
Every one was a slow line that was busy to the end with something else.

| what had the line | seeds | change |
| --- | --- | --- |
| Leeches that claimed the longest wait. One relay gave them 1,489 blocks, and its three players 161 | 9402, 2156, 2001 | Whoever has had a whole patch from us, or has sent garbage, goes last, and its claim is left out of the median |
| The same, while the honest takers were still penalised for not repaying a relay that had long had everything | 2001 | Accounts count only while we need blocks |
| Bad blocks from attackers who came back under new keys. One player took 2,778, and they filled the slots that honest blocks needed | 5330, 1199, 1609 | Probation (`siege.rs`) |
| News of those attackers. Each new key asked for every old notice and list, and each honest follower for every proof. One relay sent 10,469 notices, 2,732 proofs and 12 blocks in 40 s | 8191, 9266, 700275, 1199, 444 | Rations (`rations.rs`) |
| Proofs that were asked for again because the first copy was still queued: 1.4 Mbit/s of a 3 Mbit/s downlink | 4783 | A repeated request is rationed too |
| A cut-off relay kept dialling attackers whom it would only send on, and naming the same contacts to thirteen followers: 30% of its uplink | 444 | It dials no such address, and names a contact once in 8T |
| Nothing: one relay had to upload seventeen copies | 3265 | See below |

Those relays also barred their honest takers for stalling, when the blocks were in their own queue. A taker is now blamed soon only if
later blocks have passed it and none of its own has left.

## Rations, not paces

Each kind of gossip had a pace of its own: a share of the uplink's measured speed, with a floor for an uplink that is slow or untried.
On the slowest link the floors came to 280 KB an interval, of 160. We did not lower them, since a newcomer needs them all for a moment.
Instead, while blocks are late, each block that gets through pays for as many bytes of history. That needs no estimate of the line, and
changes nothing where blocks are on time.

We thought of giving blocks a fixed share in the transport. But the history would then queue there, with urgent proofs behind it.

## Probation

A new key has a clean record, so nothing that is kept by key can help, and addresses are cheap. What a returning attacker cannot show is
age: an injector lasts two intervals. Probation begins only when over a quarter of recent blocks were traded with new keys that were
then convicted, and only for keys that are met after that. So a launch's first minute, in which every key is new, and a single
mass conviction pay nothing. An attacker can sit the probation out, at a fifth of its rate.

## Wrong guesses

- We first called a block late after a few times what the uplink's meter allowed. The meter follows the blocks, so on a starved link nothing was ever late.
- Rationing the uplink did nothing for 4783, whose downlink was the trouble, and rationing that did nothing until it covered repeats.
- Rationing dials, introductions and urgent proofs as well raised the blocks on seed 444's relays from 141 to 208 kbit/s, of the 260 needed. It
  would have cost promise 4 more than it gained, and was dropped.

## Figures

Simulated scores on seeds 1 to 3 did not move:

| | before | after |
| --- | --- | --- |
| `launch-100` | 1.153, 1.151, 1.143 | the same |
| `ten-colluders` | 1.165, 1.169, 1.162 | 1.168, 1.164, 1.162 |
| `pile-up` | 1.150, 1.174, 1.147 | 1.172, 1.142, 1.152 |
| `kestrel-100` | 1.339, 1.317, 1.334 | 1.325, 1.313, 1.301 |
| `kestrel-200` | 1.335, 1.324, 1.319 | 1.348, 1.321, 1.309 |

With the changes to the block trade alone, a player never saved in 2 of 10,000 fresh launches (1006538 and 1009440, where 13 attackers
keep coming back and others flood). Both finished while culprits' addresses were sent on.

Of seeds 0 to 9,999 only 3265 was then left. Seventeen players behind NATs can reach no origin, and so not each other. Once the players beside the
origin have finished and left, after 7 s, one relay with 1.26 Mbit/s must send each its 3.3 MB. That takes 353 s before any header, and the
generator allows 224, because the bound lets cone NATs meet. Given the time, the last of them saves after 464 s.
The generator now gives no such deadline. An independent review found that this changes 2 of 20,000 launches.

## What fresh seeds made of it

Of 10,000 from seed 3,000,000, on the last build, 3 have a player that never saves. In 3008671 and 3004884 nobody attacks, and relays must again
upload a copy for each of 21 and 15 players behind NATs. Seed 3005030 is a true miss, as it was before: victims of six returning attackers fill
the only origin's downlink with 14 Mbit/s of suspects, and its 1.8 Mbit/s uplink never gets one whole copy out.

**Those figures are with a wait for returning culprits' addresses, which [has since been changed](the-last-percent.md#two-gains-that-did-harm).**
When attackers evaded it, 5 of the 13 launches above still left a player unfinished
(444, 1199, 4783, 1006538 and 1009440). They were not traced.
