# An allowance for each ticket

## The problem

The report's `studio_share` counted only what honest players got. Once it had `studio_bill`, `million-50th` went from 50% to 65 and 67%: one flooder among 80 players took 12 to 13 patches.
Seeders served it last, which means nothing when they have room to spare, and a paced launch always leaves them room. [The specification](../docs/spec/games.md#quotas) has the rules that we chose.

## Why no seeder can decide alone

An honest player may need its whole patch from one seeder, since its region may have only one. So each seeder must be willing to give a patch, and 8,000 of them give 8,000.
These were reasoned through, and only the last was built.

| design | why not |
| --- | --- |
| Fixed parts: a quarter at each of a ticket's first four seeders | Three regions give three allowances, and without a list no seeder knows its place. A player with one slow seeder among its four is held to that one's speed. |
| The player carries cheques from a home seeder | It fails shut. A player whose home is dead or cut off is slowed, and an attacker need only say that its home is dead. |
| Seeders tell each other their counts, unsigned | One hostile seeder could then slow every player. |
| Numbered coins, where two signatures on one number are the proof | The proof is short, but a player that loses its disk forgets its number, and would be slowed far below its allowance. |
| Every seeder gets every voucher | No election is needed, but each of 8,000 seeders keeps all 250,000 players, and the traffic would outweigh a hotfix. |
| Each seeder calls the ticket's home from the list | It needs a list, and a handshake for each voucher. |
| **Signed vouchers, added up by bookkeepers that the sources elect** | Chosen. It fails open, needs neither a list nor an origin, and nothing but a player's own signatures can slow it. |

The slow rate has the same trouble as the allowance. Sources may never refuse, and 8,000 slow lanes are a fast one. So the evidence also says among how many the rate is divided.

An attacker that mimics wipes cannot be told from a player that has them, so the slow rate is a plain trade. At 10 Mbit/s, 40 GB takes nine hours from the studio alone, and an attacker adds 0.2 patches in a two-hour launch.

## What it gains

All figures are simulated. The lab's flooder and leech now sign vouchers, since one that does not gets only 16 MiB from each source.

| `million-50th`, seeds 1 and 2 | the bill | of which to attackers |
| --- | --- | --- |
| before | 65.4, 67.2% | 15.5, 17.3 |
| with the allowance | 52.5, 52.5% | 1.8, 1.8 |

Those 1.8 points are 1.4 patches for all four attackers.

## A key that calls every seeder

One leech with 1 Gbit/s called all of 300 listed seeders, for a patch of 256 MiB.

| | patches at full speed | after two minutes |
| --- | --- | --- |
| first version: every seeder trusts with 16 MiB once it is cleared | 6.3 | 7.0 |
| seeders far down its order trust with 8 blocks, and vouchers are filed at every tenth and not every quarter | 2.3 | 2.8 |

The first version had a second fault, mended in the same step. Sources elect bookkeepers only when the first voucher comes, so in that first second each took itself for the bookkeeper, and 190 cleared the leech where 127 may.

With a patch of 2 GiB and 200 seeders it took 1.45 patches at full speed, on a fresh seed. The rest above 1.2 is mostly what its first 28 choices give on trust, and what flows until the findings are back.
Launches with thousands of seeders and a leech that calls them all have not been run.

## An honest player that restarts

Blocks that are on their way when a player stops are never vouched for. We had allowed 128 MiB and a 32nd for that, and an independent check showed that this is too little:
at 900 Mbit/s over 150 ms, four crashes took a download of 2 GiB from 33 s to 73. Now the end of a link writes off up to a quarter of what was vouched for on it.
The price was that an attacker which kept calling anew took a quarter more than it vouched for, or 1.5 patches. So a giver now writes off at most 128 MiB for one key, which is 0.3% of 40 GB.
That cannot be nothing, since no giver can tell a crash from a pretence of one. Having the taker sign for what it never saw would let a hostile seeder spend its allowance.

## On fresh seeds, and what is left

Seeds 101 to 105, with [the pace that meets its deadline](meeting-a-deadline.md) and [nothing from across an ocean](nothing-from-across-an-ocean.md). Every promise held.
The floor is a fluid in which each uplink of that very draw carries 92.3% as blocks, from its arrival until it leaves or has sent its three copies, with no attacker.

| | the bill: median; worst | floor | aim | across oceans: median; worst |
| --- | --- | --- | --- | --- |
| `million-50th` | 49.7; 51.4% | 42.8% | 46% | 1.3; 1.4% |
| `kestrel-20th-due` | 35.0; 35.9% | 30.0 to 32.3% | 31% | |
| `million-160`, one seed | 45.4% | | | 0.6% |

Both aims are missed. The second came from a floor of 28% for the whole crowd, but these 61 players have less uplink each. On seed 1 the points above the floor were:

| | `million-50th` | `kestrel-20th-due` |
| --- | --- | --- |
| newcomers' uplinks idle for their first 5 to 10 s | 2.3 | 0.7 |
| the studio's blocks to attackers | 1.9 | 1.0 |
| the pace ends about 4 s early | 1.2 | 1.0 |
| uplinks idle at the end, when their regions have few takers left | 1.2 | |
| players' blocks to attackers | 0.7 | 0.2 |
| not traced | | 0.4 |

The first and third are seconds, so they shrink as a launch grows longer. We tried to remove the first by letting a player take what its uplink carries in 10 s ahead of its pace (commit 475ce063).
Players then sent 0.7 points more in the first minute, but the bill fell by only 0.3, and 0.4 points more crossed oceans. More stock, or more links from the start, gained nothing further. So it went again.

**Mixed, and never sent.** About 6% of the blocks that players mix never arrive. Slow uplinks mix 1.1 to 5 times what they can carry, while what arrives from them fills 95% of them or more.
So those blocks are taken back before they leave, and cost processor time and next to no uplink. [Turns](whole-batches-in-turns.md) have since cut that by about two fifths.

## Real processes

With `--net kernel` on 32 idle cores, 7b128498 and 09d31eb2 by turns, on three fresh seeds. The first launch has two sites 120 ms apart, each with two seeders and eleven players, a goal of 45 s for 160 MiB, and one leech.
Every promise held. The later build has other changes too.

| | before | after |
| --- | --- | --- |
| across the ocean | 17.7, 15.8, 22.5% | 2.2, 1.8, 1.6% |
| blocks that the leech took | 4,960, 4,952, 5,688 | 3,943, 3,912, 3,899 |
| `launch-100`'s score | 1.154, 1.176, 1.154 | 1.159, 1.149, 1.150 |
| `home-networks`' score | 1.818, 1.674, 1.697 | 1.770, 1.669, 1.675 |

The later build's leech had about 1.5 patches. The earlier one's had only about 2, so this launch tests the allowance less hard than the simulated ones do.
