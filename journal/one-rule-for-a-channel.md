# One rule for following a channel

Three independent tests found some twenty faults in how `update` and `status` follow a channel. Most had one cause: a run had six ways to learn what its channel offers, and each asked other sources.

| moment | what it asked | what it missed |
| --- | --- | --- |
| the first load | the site | a fix behind a cached withdrawal |
| an error | the origins, for four kinds of error | a moved service, and a release that replaced one too large |
| a withdrawal | the site once, and sometimes the origins | a rollback while the CDN lagged |
| a pre-load's wait | its peer's reads of the site | everything, on a CDN alone behind a stale cache |
| the background's retry | the site, whose ledger it dropped | the game's own withdrawal |
| a resumed commit | the origins, with no lot | a rollout that was stopped |

## The rule

A run has one `Channel`: one ledger that only goes forward, the install's lot, and the ways back that have failed. Peers, questions and loads add to it, and each try begins from it. `status` and a sharer use the same type.
Before a wait, a retry or a final error, the site, the origins and the direct URL are asked at once. The first later ledger ends the asking, since the next failure asks again. Silence ends it after 5 s. The run holds the install's lock throughout.

## Who listens while nothing is fetched

These were weighed, and only the last was built. The figures are arithmetic, for 250,000 players and a key interval of 5 s.

| way | against |
| --- | --- |
| Keep a peer with an empty download | It hears within an interval. But its release is withdrawn or replaced, so servers may refuse it, and on a CDN alone it reads only the stale site. A second way would still be needed. |
| Ask everyone at each retry, every 30 s | 8,300 handshakes a second at the origins, just after a withdrawal. |
| **Ask in rounds that double from 1 s: up to 6 intervals for the site, and 24 for the origins and the direct URL** | 2,100 a second at worst. A player with no peer, behind a stale CDN, can be two minutes late. |

A peer that has fresh keys from the origins has their ledger too, so it asks nobody. For the same reason, a player whose swarm has just brought it a ledger with the withdrawal reads only the site before it exits.

## When to give up a way back

Giving up at the first missing confirmation would send every player the long way whenever the origins are down for a few seconds. So a way back is given up only once the live manifest is confirmed and it is not, or if it cannot be loaded or admitted.
Letting an origin that serves the live release confirm its ways back would have needed a change of the protocol, and would not have helped a player that cannot fetch the delta.

## Whose lot it is

| way | against |
| --- | --- |
| In the profile, as before | Every copy of an image has the same. |
| Derived from the peer's key | The key may lie outside the install, and an open game's changes with the computer's name. A laptop would cross a rollout's line at each network. |
| Derived from the name and the path | Clones have both in common. |
| **Drawn, and noted with its place in the state folder** | `status` writes nothing, so it cannot know the lot of a new copy. It says "not up to date" during a rollout until an update has drawn one. |

At first a copy drew at once. But a move to another disk, or a container's new name, looks the same, and [such games changed sides](bugs/a-moved-game-was-taken-out-of-its-rollout.md). Keeping the lot only for those that have the rollout's release would let a container draw until it is in. So it is kept on both sides of a rollout that the install has met.

## A wrong guess

The first test of a way back that no origin serves passed by the way back. An origin that lacks a release gives no answer, and the direct URL then confirms it. So the fault needs a game with no direct URL, or one that is down.
