# Seeders before crowds

> [A later page](bridges-and-shelves.md) traces the late expulsions that are left here.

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

## Launches that were known to fail

These are whole launches under salt 0, with all the rules that were kept. The sweep of 3,000 was not run again, so others may now fail in their place.

| outcome | seeds |
| --- | --- |
| hold | 77000161, 77000911, 77001243, 77001251, 77001680 |
| everyone finishes, but an expulsion takes 2.98 `T` | 61000302 |
| still break 4c | 77000806 (4.89 `T`), 77001249 (10.11 `T`), 77002397 (2.82 `T`) |
| expels in time, but breaks 3b and 5e | 77002227 |
| still break 5e, and are not traced | 77000018, 77000400, 77000723, 77000742, 77000889, 77001178, 77001963, 77001965, 77002371, 77002522, 77002650, 77002869, 77002969 |
| still break 5f, and are not traced | 77001638, 77001814 |

## `slow-last` on fresh seeds

These are whole launches. Each kept every promise, and all 2,400 players saved. It has not run on real processes with these rules, and nor have `kestrel-1k` and `kestrel-25k`.

| seed | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- |
| slowest expulsion, in `T` | 1.81 | 1.34 | 1.54 | 1.35 | 1.33 |
| a player's longest wait for a proof | 1.16 | 1.38 | 1.09 | 1.28 | 1.08 |
