# A list of seeders

Every join and every NAT home was at an origin, so an origin's load grew with the swarm. [The specification](../docs/spec/games.md#the-list-of-seeders) has the rules that move them to seeders.
All figures are simulated, and each is one run.

## What it gains

| players, in `listed-5k` and `listed-50k` | origins' handshakes | calls through NATs | MB besides blocks | median wait, s | score |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 1,234 | 0 | 19.5 | 2.0 | 1.82 |
| 50,000 | 1,280 | 0 | 28.4 | 2.0 | 1.84 |

The aim was under 10% more from 5,000 to 50,000. **The handshakes meet it, and the bytes do not.** We take the rest to be stamps, though we have not counted by kind: each of the
top seeders' 260 links carries a seal when it has one to pass on, and at most 50 in an interval. So they have a ceiling, which 5,000 players do not reach: 25,000 took 27.6 MB.
The simulator counts no NAT signals as bytes. Seeders still send each origin one `Look` a minute.

In a launch like the first, the list cut handshakes from 10,354 to 1,726 (before the false alarm below was mended), calls through NATs from 29,947 to none, and bytes between sites from 35% to 8%.
With 300 players and 60 slow seeders the score was 1.43 with a list and 1.41 without, and with 225 behind NATs 1.50 and 1.56.
With one region's seeders down from the start, the slowest 1% waited 14.6 s, against 14.3 with no list. When they crashed in mid-launch, it was 15.7 against 14.5.

## Choices

| question | chosen | set aside, by reasoning |
| --- | --- | --- |
| Where is the list? | A file beside the manifest or channel. 8,000 seeders take 312 KB, which a CDN can cache. | In the manifest it could never change, though seeders are rented by the day. A statement holds 32 KiB, and goes on every link. With the ticket, every account service would need the list and the player's region. |
| Which region is mine? | One call to each, which also brings the first blocks. | A map of addresses needs upkeep. Pinging first costs a round trip. |
| Who still calls the origins? | As many players as 16 seeders meet. | With nobody, a middling launch loses the origins' uplinks. A flag in the stamp that says "full" is late just when a crowd comes. |
| What if all my seeders collude? | The stamp counts the logs, so they cannot both pass it on and hide a culprit. | Trusting the odds fails when one supplier runs a whole region. |
| Which seeder is my home? | Any near one, and each scan needs leave from a seeder that the scanned address picks. | A home picked by address rations only the callee's. A caller could have its own scanned through every home. |

## What one ticket can take

In `scenarios/leeches.toml`, 5% of the tickets download from every seeder and state no wait. On seed 21 they took 29.6% of the seeders' blocks with no list, and **11.2%** with one, which is 1.2 patches each.
The honest median was 26.9 s and 23.7. The aim was 10%.

| honest players' median and slowest 1%, s | no allotment | one patch | 0.8 patches |
| --- | --- | --- | --- |
| a usual launch | 20.0, 23.7 | 20.0, 22.9 | |
| half of the seeders down | 20.2, 23.5 | 19.9, 23.7 | |
| players who upload nothing | 17.6, 20.5 | 17.8, 21.1 | 18.6, **28.4** |

Three quarters of a patch brought a smaller launch's leeches from 11% to 9%. But the last row shows the price of anything under one patch: a leech looks just like an honest player who gets nothing from others.
The first two rows had `DENSITY_MIN` at 0.85. Seeders whose places are all taken have only a unit test.

## What went wrong

- **A false alarm sent 300 of 6,300 peers to the origins.** One that joined before its first key sealed next for its second, and so thought its route lost. It now seals at least every `9T/8`, with or without a list.
  The rig had shown this first, and we had blamed the test's script.
- **Dials to dead listed seeders used up the allowance** that the search for a route needs. We saw that by reading, and gave them their own.

With a list in each, 500 fresh stress launches kept every promise. Of 120 with `--long-list`, 5 failed, and 4 of those also with their list taken away. The fifth is seed 5066. They are not traced.

## What is left

- **The allotment is for each region.** Nothing ties a ticket to one. Leeches that called all of three took about 22%.
- Leeches still get whatever uplink nobody else wants, so the allotment protects waits and not the bill. [An allowance](an-allowance-for-each-ticket.md) has since bounded both this and the point above.
- Colluding seeders that let one entry of the log through in every `T/3` are not noticed.
- Only a newcomer waits at random before it calls the origins. Players who lose their route call at once, since promise 4 has no time for more.
- A running peer does not read a new list. The flow model ignores the list, and the simulator models neither rations nor hostile homes.
