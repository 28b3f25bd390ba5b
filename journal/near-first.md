# Near first: regions, and thirty players behind one router

> **Extended** by [Nothing from across an ocean](nothing-from-across-an-ocean.md), which has the rule for a region that can do without the others.

In `regions`, three like sites, 61% of the bytes crossed between sites. The floor is about 2%, which is mostly the one origin's uplink.
Thirty players behind one router fetched the patch about twice, against a floor of 1.08. [The policy](../crates/protocol/src/mesh/region.rs) has the rules that we chose.

## Finding near peers without a map

Two peers whose round trips to a third differ by 100 ms are at least that far apart. So an introducer names those whose round trips are like the asker's. From a far origin that is a ring,
and from a near neighbour it is the region itself, so one rule serves both. In the simulator, neighbouring addresses share a site, which could flatter this. With the naming by address turned off, 14.5% became 14.6%.

Near links come on top of the six random ones, in places of their own. Contacts that were named only as near are not drawn as random ones, unless the player is starved. We chose this by reasoning:
with fewer random links, attackers in a victim's region could surround it more easily.

## Who decides: the sender or the receiver

We built both. These are simulated, as the mean of seeds 1 and 2. Scores of `home-networks` differ by up to 0.1 between seeds.

| | `regions`: crossing; score | `home-networks`: score; median wait |
| --- | --- | --- |
| before | 62%; 1.30 | 1.63; 32.5 s |
| near links alone | 51%; 1.28 | 1.77; 35.0 s |
| and senders give far takers 1/64 of a share, unless they lag | 14.5%; 1.29 | |
| the same, and a full downlink asks nobody far | 7.8%; 1.28 | 1.76; 37.1 s |
| senders go by the far takers' lag as a group | 7.6%; 1.28 | 2.24; 35.5 s |
| receivers spare far senders while they keep up | 12.6%; 1.28 | 1.75; 37.1 s |
| the same without further near links | 14.5%; 1.30 | 1.69; 36.1 s |
| with the links, and only while near ones give as much as far ones | 12.8%; 1.28 | 1.66; 33.2 s |

We expected a player's lag to protect a region that lacks uplink. It does not: forecasts there stay hopeful until the other region's players have finished and left. What near and far
links deliver shows it at once. The last row also keeps a fast player's near links from taking the place of its far takers.

The receiver's rule won. A player that is behind finds the swarm as it was, and a sender's shares stay free of anything that an attacker could gain by being near.

We also expected a full downlink to be a safe sign that far senders are not needed. But the transport says so from 85%. In believable launch 88015, on seeds 3 and 4, that took the score from 1.32 to 1.43.
Counting the blocks against the line's best rate gave 1.37. It cost crossing bytes: 27% became 38% there, and 8.9% became 10.0% in `regions`.

## On fresh seeds

Both builds have the shares by the downlink's true speed, though the one without near first is a slightly earlier revision. Neither spares paid sources.

| | seeds | crossing | score | median wait, s |
| --- | --- | --- | --- | --- |
| `regions` | 911 to 913 | 60.8% to **9.9%** | 1.272 to 1.251 | 33.4 to 32.7 |
| `home-networks` | 911 to 913 | 60% to 55% | 1.666 to 1.638 | **32.7 to 34.5** |
| `uneven-lines`, one site | 911 | | 1.54 to 1.45 | 35.1 to 35.2 |
| believable 47100 | 911 | 61% to 43% | 1.55 to 1.59 | 15.2 to 15.2 |
| believable 47101 | 911 | 51% to 35% | 1.71 to 1.52 | 17.8 to 17.6 |
| believable 47102 | 911 | 42% to 31% | 1.46 to 1.47 | 26.9 to 26.7 |
| believable 47111 | 911 | 42% to 21% | 1.49 to 1.53 | 14.4 to 14.7 |

Believable launches stay far above 10%. Their mobile and satellite players count as sites of their own, and their regions are uneven. Many of their players are limited by their downlinks, and finish
before they have tried doing without many far senders. `slow-last`, `kestrel-real` and real processes have not been measured.

## Thirty players behind one router

Each knew only a few housemates, so their parts overlapped, and each went on to the others' parts when its own was done. Now all are linked, and divide the generations by lot.
These steps ran once each, on four busy cores.

| | patch; router | copies |
| --- | --- | --- |
| all linked, and a housemate with four misses in a row is not counted on | 24 MiB; 10 Mbit/s | 4.39 |
| misses do not count, and a housemate that has missed is not tried again on a guess | the same | 3.24 |
| only whole generations are taken from housemates | 32 MiB; 12 Mbit/s | 2.42 |
| and their links are never closed as idle | 96 MiB; 50 Mbit/s | 1.35 |
| any supplier with nothing of our part may begin another's | the same | 1.57 |

Housemates hold the very same blocks, so misses are the rule among them. In the second row hardly a block came twice. We think that the rest was mostly tag pages: thirty generations
trickled in at once, and each player needed a page for nearly every block. The last row is why a player now helps with another's part only when it fetches nothing at all.

The result, three times each on 32 cores, with 96 MiB and 50 Mbit/s:

| | copies before | copies now | seconds before | seconds now |
| --- | --- | --- | --- | --- |
| all together | 2.29, 1.72, 1.82 | 1.41, 1.39, 1.35 | 38, 28, 30 | 35, 35, 30 |
| half come late | 1.97, 1.95, 1.96 | 1.43, 1.42, 1.34 | 34, 32, 33 | 33, 32, 29 |
| five are killed | 2.16, 1.94, 1.89 | 1.37, 1.37, 1.37 | 36, 32, 33 | 32, 32, 34 |
| five fetch next to nothing | 1.96, 2.04, 1.94 | 1.37, 1.36, 1.40 | 34, 35, 33 | 36, 32, 36 |

Processor time fell by 36%. The target of 1.25 is missed. In the run with 1.35 above, the blocks came to 1.10 copies. The rest is headers, and thirty peers' keys, pages and announcements,
with a key every half second. Fetching pages through a housemate would be the next step. The router could carry one copy in 17 s, so it is also idle for about a third of the wait.

The trial in which senders give far neighbours smaller shares is commit 1fb4ce18.
