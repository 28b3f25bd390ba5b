# What a free key buys

## The problem

Tickets make identities scarce, but four things could be had without spending one. The
[attackers](attackers.md) found them.

1. A proof needed no ticket. One attacker signed bad blocks under new keys, and every peer checked, kept and
   passed on the true proofs against them. In the first runs 27,000 of these kept real injectors in for 19 intervals.
2. A good block sent as a suspect cost its sender nothing, and was passed on until it met a holder.
3. Anyone could say that it was a seeder, and so claim an origin's links and every player's seeder dials.
4. Links that showed no ticket were held for four seconds each, however many there were.

## Choices

**A proof carries the culprit's ticket**, 97 bytes and one more signature check. The ticket is shared by all
claims from a link, so it outlives the link and is not copied for each block. On an open patch tickets are
free, and the hole stays; `docs/protocol.md` says so.

**A suspect carries the page and key that it failed under.** The other options were rejected by reasoning, and not built.

| option | why not |
| --- | --- |
| Blame an accuser who says that it saw the failure itself | A framer says that it only relays. |
| Hear fewer suspects from a link after a good block | The honest relay behind a framer is the one silenced, with the true suspect that it carries. |
| Have accusers sign, and holders report acquittals back | A colluding holder acquits true suspects, and the false one has already travelled. |

A failed MAC needs no secret and no stamp, so any peer can repeat it from about 370 bytes. Honest relays then
never carry a false suspect, and the first one that a neighbour sends can cost it the link. The limit on relaying
now counts only further suspects against a signer that has a case; before, a framer could use up an honest relay's share.

**The seeder bit is in the ticket.** A contact that was introduced as a seeder and is none keeps its link, but
as if it had dialled us. Closing it would let a liar have us drop honest players by misnaming them.

**Among callers with no ticket, the oldest gives way.** Refusing the newest would let strangers keep everyone
out by waiting. The first draft also kept one such link to a key, the newest. But a peer whose dials all get
through at once keeps the first, so each end would have closed the link that the other kept. A key now gets four.

## Figures

Simulated, one seed each, with about 5% attackers. "Tickets" is `971ea9b`, which has all but the suspects' grounds;
"grounds" is `45cfd35`, with the framers rewritten to forge them. Both were built a few commits before they landed.
"Before" is `8bece93`. Other work on scheduling and dialling landed in between, but it does not explain the
first row: the commit just before `971ea9b` had 45% overhead and a score of 1.90 there.

| attack, and swarm | overhead: before | tickets | grounds | score: before | tickets | grounds |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed`, 63 peers | 34% | 4.4% | 3.7% | 1.74 | 1.27 | 1.27 |
| `flood`, 63 peers | 172% | 18% | 15% | 3.43 | 1.60 | 1.65 |
| `frame`, 63 peers | 14% | 14% | 3.7% | 1.34 | 1.34 | 1.20 |
| `frame` and four injectors, 405 peers | 29% | 31% | 13% | 1.64 | 1.73 | 1.51 |

In the last row the slowest expulsion took 1.05, 1.27 and 1.09 intervals. Every promise held in all twelve runs:
the first hole's breach of promise 4a did not recur at `8bece93`, though three pairs rested on an origin's notice
and their proofs took up to 12.6 intervals. Of the first 300 random launches, 8 missed an expulsion's deadline
just before these changes, 10 with tickets and 9 with grounds, so they cure none of those.

On real processes, ten players all saved while four flooders opened 351 connections without a ticket.

## What is left

- A ticketed peer could still fill a neighbour's downlink with messages that are dropped unread. [That came later](what-a-ticket-buys.md#noise).
- Handshakes that never finish hold the transport's places for three seconds, before any key is known.
