# What a peer may spend on new links

## The problem

A peer took silence for a cut, and answered a cut by dialling everyone. But neighbours and origins also fall silent when they lack processor time, and handshakes were what took it.
[Two hundred seeders beside their origin](bugs/seeders-that-starve-their-origin-keep-it-starved.md) never settled, [an outage](bugs/one-outage-links-every-seeder-to-every-other.md) left a fleet linked all to all,
and 220 players on one core replaced 55 to 230 links a second.

## Options

| option | result |
| --- | --- |
| no dials while the peer's own timers are late | 180 links opened a second, from 1,500, and still no keys. It does nothing when the origin or a neighbour is the starved one. One late timer would also stop a real search for an interval. |
| stop at twelve chosen links | 600 a second. Silent links do not count, so starved neighbours undo it. |
| a whole seeder stops at 24 links | under 10 a second, but callers can fill those, and a seeder that is really cut off would not search |
| **a budget for answered dials** | below |

The first three are an independent test's trials. None ended the collapse alone.

## The rule

A peer cannot tell a cut from starvation beforehand, but the two differ in cost. Across a cut, dials go unanswered and cost nobody else anything. So those keep their pace, and only answered dials are charged.
`Mesh::price`, in `mesh/spending.rs`, decides for every dial, and for closing a link that would be replaced.

| a dial | with time to spare | while the peer lacks processor time |
| --- | --- | --- |
| one of its first six, or to an origin that it has no link to | free | free |
| for better neighbours | free | waits |
| to one that did not answer before, or for a download that has stalled | free | 4 |
| in search of a route, or to replace a silent link | 1; free for a player that knows of under 64 peers | 4 |

The budget is 24, and one comes back in each key interval. Dials under way count against it. A cut therefore starts a search at full speed, and a lasting silence costs each peer one handshake in an interval.

Three smaller rules go with it:

- A seeder's search ends where a player's does, at 18 links of which it chose 12. It used to go on to 144. It then asks for no more names, and calls a dead origin half as often.
- A whole seeder closes the unused links that it made, eight in an interval: down to twelve while it searches, and to four once it has had a route and an origin's answer for two intervals. It then forgets the names that the search had gathered.
- With more listed seeders than an origin has places, nobody passes on the names of stranded peers. An outage had made every swarm look small.

## Each step

200 seeders start at once on the origin's six cores, with a key every second. Compilers shared those cores throughout, and each row is one run, so only the large differences count.

| | links opened a second, after 30 s | median links | fresh keys |
| --- | --- | --- | --- |
| before | 1,035 to 1,718 | 117 to 134 | none after 58 s |
| the budget, and shedding | 118 to 355 | 30 to 34 | none after 52 s |
| and less talk once sated, and servers that do not poll | 194 to 508 | 103 | 130 after 36 s, when 155 had enrolled |
| and calls to stranded peers charged | 74 to 182 | 28 | 197 after 30 s |

The third row has two changes, which we did not time apart. An earlier run of it, in a slower build, had all keys after 36 s and 28 links.

[On 40 machines](eight-thousand-seeders.md), 8,000 seeders with only the second row's rules and no polling had a median of 6 links before a minute's outage, 20 at its end, and 16 a minute later. 8d381e4a had 39, 165 and 169.
During the outage they opened 28 to 196 links a second in all, after the first ten seconds. All had keys 3.9 s after the origins' return, and 8d381e4a took 56 s.
A later run, in which the studio's machine stayed overloaded, had 19 links a minute after the outage. The later rules have not run at that size.

## Wrong guesses

- **That a late timer marks the starved.** With 200 processes on six cores, a wake-up is late by about the 100 ms that count as starvation. By their rate of dials, most seeders did not think themselves starved. The bounds must hold without that sign.
- **That the search for a route made all the dials.** A peer that a neighbour has named as stranded never counts as chosen. A seeder that lacked four chosen seeders so dialled every such name, and for free. That leak showed only once keys came early.
- **That shedding would do.** A hundred seeders still had 24 links 80 s after an outage, where they had 12 before. By reading, each owed a call to every other as to a stranded peer, and made those calls as it gained room.
- **That small swarms could take the same rules.** With the budget and fewer requests for names at players too, the stress launch 77000806 was late under 37 of 96 salts, where it had been under 30. That may be chance, but so few peers swamp nobody, so they search as before.
- **That the handshakes alone filled the cores.** With a tenth of them, the cores were still full. Handshakes then took a fifth of the samples, and the rest was the fixed cost of seeders and their links.

## What stands in the way

- **The 200 have their keys after 30 s, and the aim was 20.** 150 have them after 15 s. The rest are still enrolling, since the service shares the origin's twentieth of a core.
- **Keys come, but the fleet does not come to rest.** In the finder's case, 165 seeders on the origin's five cores had 29 links each after a minute, opened 72 a second and took 4.2 cores. With a core for the origin, those were 9, 27 and 1.4.
  Probably the origin answers too few of them, so they stay isolated and keep their twelve. We did not trace that.
- **A start still costs about 40 dials for each seeder.** By reading, a seeder that fetches a release dials up to 28 seeders, as a fast player does, and those dials are free. The 8,000 peaked at 47 links each in their start, and 59 in a hotfix.
- **Every seeder calls every origin after an outage,** until one says that it is full. That is linear in the fleet, but falls on a few machines: 400 calls a second for each at 8,000, by the pace.

## Cost

A seeder whose only way to an origin is one of many contacts that answer finds it more slowly, since it stops at twelve. Players already did. A peer that lacks processor time keeps poor neighbours for longer.
