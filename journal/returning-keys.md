# Culprits that come back under new keys

> **Replaced** by [One table of conduct](one-table-of-conduct.md).

## The problem

A `rejoin` attacker has a new key as soon as the last is convicted. Each key wastes its victims' requests, and costs every peer a proof. Behind a slow relay
that has left players unable to finish. Tickets are the real limit, but an open patch has none.

## What we tried

| rule | commit | what was wrong with it |
| --- | --- | --- |
| while a quarter of our blocks come from new culprits, new keys wait 4T | until `abb70ec` | too weak alone: five random launches never finished |
| and callers from an address whose culprits return are sent away | dbdbd24 | honest players at that address [missed the deadline](the-last-percent.md#two-gains-that-did-harm) |
| and such an address is muted, for longer at each return | 5ea43b8 | see below |
| **each new key waits a time that is fixed when we meet it** | `abb70ec` | |

An independent reading of the third found that one ticket every 32 intervals kept an honest supplier at the same address muted for ever. It also found four ways round it:
send no status, keep one quiet key there, call through a relay, or link five keys at once. In one random launch a player behind a NAT convicted 755 keys.

## The rule now

Each address has a debt. A key that is convicted soon after we begin to take its blocks adds four, and every new key takes off one. So the debt grows only while over
a quarter of the new keys are culprits, and a carrier's shared address stays clear. A new key waits 4 to 32 intervals, by the debt. Nothing lengthens a wait that has begun, short of
1,024 other keys that make us forget it. The review of this version left a player starved for 32 intervals beside a willing holder, so one with no blocks now lets off its oldest muted neighbour.
One that gets a trickle does not. In a simulated `kestrel-1k`, none of 51,923 meetings with an honest key led to a wait.

Addresses that have had no culprit yet, and callers through a relay, share one more account, with three culprits' credit. That covers fresh addresses too, and
replaces the first rule, without which the score was the same (1.42 with and without, in twelve simulated launches).

Players also no longer pass a notice to a neighbour that an origin tells itself. Under `rejoin` that had been a fifth of a slow uplink.

| simulated score with `rejoin` | before | after |
| --- | --- | --- |
| `slow-witness`, the mean of twelve seeds | 1.456 | 1.425, nearly all from the notices |
| 57 like players and three attackers, seeds 1 and 2 | 1.272, 1.268 | 1.232, 1.226 |

## What it cannot do

A muted key's unasked blocks are dropped unjudged, which bends rule 7. Judging them would let the attacker be convicted, and so move on, as fast as it liked.
But an attacker that wants only to make us carry proofs can publish them against itself, and one that plans ahead can let its keys age.
**So this stops returning keys from wasting our downloads, and slows a proof flood only if the attacker waits to be convicted**, as the lab's does.
