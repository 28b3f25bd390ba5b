# Accusing with a sketch and one chunk

> **Partly replaced.** Sketches stand, but [One log of culprits](one-log-of-culprits.md) changed when and to whom they are sent.

## The problem

Simulated `kestrel-200` with four `rejoin` attackers broke promise 4a on both seeds that we tried, though its links and its share of attackers are
a real launch's. We first suspected the rule that had just changed, which [mutes returning keys](returning-keys.md). That only made the fault show:
it left one slow player as the sole witness.

A trace of that player had the cause. Its uplink carries 62 KB a second, and a suspect was a whole block, 17 KB. It sent two at once, which shared the line with
each other and with notices. Neither had arrived after a fifth of an interval, so the next round added more. **Eight were under way, and for two seconds none arrived.**
Any launch in which a block takes a tenth of an interval on someone's uplink can do this.

## Options

A proof needs one wrong KiB of the block, but only a holder of the generation can tell which.

| what travels | bytes up, for blocks of 16 and 256 KiB | trips | a relay can check it | |
| --- | --- | --- | --- | --- |
| the block | 17,000; 263,000 | 1 | yes | as before |
| **a short hash of each chunk, then the chunk that the holder names** | **1,600; 2,700** | 3 | no | built, for neighbours that hold the generation |
| a short hash of each column, for which the holder sends the file's chunk | 3,300; 11,000, with the proof | 3 | no | calculated. Twice the bytes, and it loads the holder's uplink |
| an eighth of the block, found by one more tag byte for each eighth | 3,000; 34,000 | 1 | yes | calculated. Every tag page would grow by 75%, in every launch |

Relays still get the whole block. They cannot check a sketch, so a colluder could fill their few places at the holder with false ones. A holder cannot check one
cheaply either, so it reads eight from each key, and more only as those convict. Past that it asks for the block.

At first it just kept silent. An independent review showed that 24 true suspects, against keys that nobody then convicts, made a relay forget its first eight cases, and so
left its holder deaf to it for eight intervals. A second
burst, timed just before the key, cost an interval more. Both attacks are now tests, though no attacker in the lab sends decoys. Our first version also kept asking every holder about a culprit that was already suspended: 400 inquiries a second at one slow origin.

## Figures

`slow-witness` is a third of that launch. Simulated, the longest expulsion in key intervals:

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| whole blocks (`1569cca`) | 1.27 | 1.28 | **2.87** | 1.81 | **2.09** | 1.41 |
| sketches (`8cb4626`) | 1.12 | 1.16 | 1.08 | 1.04 | 1.05 | 1.14 |

`kestrel-200` itself now takes 1.07 to 1.19 intervals on seeds 1 to 3. [On real processes](earlier-measurements.md#sketches-handshakes-and-returning-keys) the old build broke 4a in two runs of three, and the new in none.

The 69 random launches that had expelled late, each run with three other random streams, failed 144 times before and 103 after. Most of the rest have
a relay that lacks the generation. The lab's colluders claim every generation, and so were sent only excerpts.
Half of them now ask for the block. Ones that claimed less would waste more.

**Our wrong guess.** [We had turned this down](the-last-percent.md#would-smaller-messages-do-it) because it could mend under a third of the random launches' failures.
That was about right. But those launches are mostly odd shapes, and the gain is in the ordinary one, where every player has a seeder for a neighbour.

## What else we tried for slow relays

These ran on 107 random launches that had failed. A difference under about 4 is noise. The switches are in 6be0f7f and b6e7b7d.

| change | failures, and without it | kept |
| --- | --- | --- |
| one frame of evidence is finished before the next link's turn | 62, 60 | no |
| a route is advertised for longer, and seals slow down when stamps are late | 62, 60 | no |
| no suspects to followers, and old proofs held back while a case is open | 61, 60 | no |
| all of those | 60, 60 | no |
| evidence gets half the uplink while control has a backlog; strangers get two inquiries at a time; no page twice | 102, 111, in two runs of each | the first two |
| a neighbour that stalls or is useless is muted, not barred, where links are scarce | 98, 102, likewise | yes |
| dials to origins are not slowed in a small swarm (140 launches; a local edit) | 61, 57 | no |
| *if* handshakes were a third of the size | 46, 58 | [built](opening-a-link.md), and it gained less: the simulator had been charging too little |
| *and if* every suspect were a tenth of the size | 30, 46 | no: that is the last option above |

We were sure of the second. Traces showed a relay spending half its uplink on stamps and statuses, as its followers' routes flapped. Calming that changed nothing.

Two plain faults turned up in the same traces. A player whose two parents held tag pages back only ever asked those two (seed 267). And two seeders barred a third
whose disk had rotted, though they were its only way to hear of a culprit (seed 236).

Framers' false lists of culprits took 11% of a slow player's downlink. A player now puts up with one such list an interval, where it was sixteen, and with three framers among 65 peers the
score went from 1.36 to 1.30; it is 1.25 with none. Charging more for flooders' small requests gained nothing (1.38 to 1.37), and was a local edit.
