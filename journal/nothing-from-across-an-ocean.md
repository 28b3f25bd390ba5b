# Nothing from across an ocean

This extends [Near first](near-first.md). [The policy](../crates/protocol/src/mesh/region.rs) has the rules.

## The problem

In `million-50th`, 21% of the bytes crossed an ocean while every region's seeders had room to spare. Lines of 20 and 80 Mbit/s took two thirds of theirs from afar. They can never keep a pace of 144 s, and a player
that is late spared nobody. The faster ones asked far players whenever near ones gave less than those did. The floor is about 0.3%, since a newcomer takes its first blocks before it knows who is near.

## The rule

A region **covers** a player while a source there keeps its pace or fills its downlink, and then nobody far is asked. The way out goes by blocks that have come, so it need not tell a full seeder from a slow or a hostile one.
All figures are simulated.

| `million-50th`, seed 1 | across oceans | the studio's blocks to honest players |
| --- | --- | --- |
| before | 21.5% | 49.9% |
| covered while the line carries 0.95 of its capacity, with trials at 10, 20, 40 s and so on | 2.2% | 50.6% |
| lost: the same, but far players with up to three takers are still asked | 3.4% | 50.3% |
| **chosen:** 0.8 of the capacity while the transport calls the line full, and trials at 10, 40, 160 s | 1.4% | 50.7% |

So the rule costs about 0.8 points of the bill: a region whose players have uplink left over no longer gives it to the others.

**A capacity is a best moment.** An 80 Mbit/s line carries 34 blocks a second, and its capacity read 41. Against 0.95 of that, a region that filled the line failed every 15 s. With only slow lines, the second version took crossing bytes from 4.8% to 1.2%.

**It helps without a pace too.** We expected slow lines to suffer where all uplinks are full, since a region might give 0.85 of a line and still pass. They did not.

| | across oceans | score | last save, s |
| --- | --- | --- | --- |
| `kestrel-20th` spread over three continents, one seed | 13.9% to 4.4% | 1.190 to 1.192 | 340 to 335 |
| `regions`, three seeds | 15.6% to 10.9% | 1.267 to 1.262 | 45.9 to 46.2 |
| `home-networks`, three seeds | 56% to 55% | 1.635 to 1.647 | 70 to 72 |

## What went wrong

**Neighbours next door seemed to be across an ocean.** A link's distance was the least of its *smoothed* round trips, and one that opens while a slow line is full starts 80 ms too high. That used to cost a little.
Now such players were never asked. Two latecomers among twelve idle players at one site showed it:

| | their share from the studio: mean; worst |
| --- | --- |
| without the cover, 16 draws | 17.7; 19.3% |
| with it, 12 draws | 22.6; 48.2% |
| the transport reports the shortest trip of any packet | 18.8; 24.8% |
| and for 10 s a link is let off the queue of the nearest one | 17.5; 18.6% |

**The older rule hid the trials.** It spares one more far neighbour for every 250 ms that the downlink seems full, and went on counting under the cover. A near seeder that made a trickle seem to fill the line therefore kept the player for good.
A test of the way out found that. The count now starts again whenever the cover ends.
