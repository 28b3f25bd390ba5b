# Seeders before crowds

This goes on from [bytes before timers](bytes-before-timers.md). All launches are simulated, and `T` is the key interval.

## What was mended

`slow-last` had two causes: [the room for handshakes at players](bugs/room-for-handshakes-slows-a-slow-witness.md), and [a crowd that held up the seeders' pages](bugs/a-crowd-at-an-origin-held-up-its-seeders-pages.md).
Forwarders now [relay sketches](bugs/whole-blocks-wandered-among-forwarders.md). The rules for [starved players](bugs/starved-players-collect-proofs-at-full-speed.md) and for [naming seeders](bugs/a-regions-players-mob-the-surviving-seeders.md) are back.

Four tests turned red on the way, and each led to an older cause:
[audits](bugs/lying-seeders-used-up-the-audits.md), [copies of proofs](bugs/a-full-downlink-fetched-each-proof-many-times.md), [the first stamp](bugs/a-newcomers-blocks-held-up-its-first-stamp.md) and [the sparing of sources](bugs/a-trickle-passed-for-a-full-downlink.md).
A fifth, `a_starved_origin_falls_behind_and_the_launch_recovers`, turned green again by chance. It asks that a starved launch take 3 s longer than usual, and over eight seeds they took from 2.3 to 5.8 s longer.

## Each step

The table has the launches that broke 3b, 4a or 4c. The first set is 25 plans that were known to fail, under three salts each. The second is 579 harsh launches, which include eleven of those plans. All were cut short.

| rules | of 75 | of 579 | kept |
| --- | --- | --- | --- |
| room for handshakes only at sources | 51 | | yes |
| and every seeder is audited | 50 | 10 | yes |
| that, and each new holder is audited at once | 53 | | no |
| that, and no player asks for blocks before its first stamp | 37 | | no: every start with the origins down would wait `3T` |
| that, and the same only where a route is offered | 45 | | yes, but not beside an origin |
| that, and the relay | 39, measured without the audits' change | | yes |
| the relay with 16 cases in place of four | 36 | | no: false sketches would use up a holder's patience with the forwarder |
| the relay, and no blocks before the first stamp | | 6 | |
| the relay, and one paced outbox for a player's proofs | 38 | | no gain |
| the relay, and evidence goes first to whoever brought the last word | 37 | | no gain |
| the relay, those two, and two neighbours asked at once | 36 | 6 | no gain |
| the relay, and sources favour their links to sources | 37 | | yes |
| the same at players too | 32 | | yes |

Differences of five in the first set are within the noise.
