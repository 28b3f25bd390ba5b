# An allowance for each ticket

## The problem

The report's `studio_share` counted only what honest players got. Once it had `studio_bill`, `million-50th` went from 50% to 65 and 67%: one flooder among 80 players took 12 to 13 patches.
Seeders served it last, which means nothing when they have room to spare, and a paced launch always leaves them room. [The specification](../docs/protocol/allowances.md) has the rules that we chose.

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
