# The swarm outlives a release

## The problem

A release was a swarm. On 25 real players, a hotfix of 50 kB in mid-launch cost the worst of them 21 to 27 s on waits of 27 to 96 s, and the studio sent 23 to 36% more.
Finished players then served only the hotfix, checked blocks of unfinished generations were thrown away, and every link was made again within a second.

## The architectures

| | gains | costs |
| --- | --- | --- |
| **A. One node whose catalogue of objects grows** | Links, credit, routes, keys, pages, checked blocks and culprits are simply never touched. An origin tags a shared object once. | Each link must agree on names for objects. A server's driver serves several releases from one node. |
| B. A node for each release, over shared connections and a shared shelf of blocks | Statements and servers stay as they are. | The transport must multiplex. Each new node starts with no route, stamp, key or credit, which is the dip that we want to remove. A rollout doubles keys, tags and audits, and two nodes share one uplink and one slot. |

We chose A. It needs a name for an object on the wire:

| name | why not |
| --- | --- |
| A number that the studio gives out | Releases are made offline and on branches, so two would take the same number. |
| Eight bytes of its hash | A `Have` triples in size, for every launch. A peer would learn the names in a channel that it is not admitted to. |
| **Its place in a release that both ends hold** | Chosen. A peer that holds one release speaks as before, and admission is by release anyway. |

## The design

[The specification](../docs/spec/games.md#a-games-swarm) has the rules. These are the reasons for them.

**A swarm** is the releases of one game whose terms agree. Keys, pages, stamps, logs and vouchers are signed for it. A plain patch, or a release from before ledgers, is a swarm by itself, so all that users have stored opens as before.

**A node's catalogue** gives each distinct object a number, for good. Inside the node and towards its driver, "generation" means that number, so trade, checking and justice hardly changed.
One module, `reach`, translates at the node's edge, and holds back whatever a link may not hear of. Secrecy and withdrawal are that one rule.

**Statements** keep one machine for each release, since places, withdrawals and questions belong to a release. Only the lead's trades ledgers.

| what must hold | why it does |
| --- | --- |
| Links, tickets, checked blocks and expulsions outlast a release | The node does. A game's ticket covers each new release. |
| A player serves every object that it has | What was whole stays whole when the lead changes. At a start, `Selection::kept` names what is on the disk and not wanted. |
| A proof needs only the publisher's data, and cannot be replayed or redefined | A block's signature covers the game and the object, which is true or false whatever any manifest says. |
| Tags and masks stay unique | Masks are drawn from the key and the object. The same object has the same page in every release, and no two share a mask. |
| What is stored about culprits is bounded | A proof or a log lapses after 90 days, which is eleven times a usual ticket's life. |
| The owner can void expulsions | An amnesty in the ledger names a span of dates. |
| An allowance is for a release | It is 1.2 times the largest release, and begins anew at each promotion, as it did when each release had its own swarm. |

## What two reviews found

Two reviewers attacked the first design independently, before it was built. It dated a block by its signer's clock and by how many amnesties it knew.

| finding | answer |
| --- | --- |
| A ledger that is signed far in the future makes every honest block too old. The thief of an origin's key can put its victims' clocks back, out of an amnesty's span. A count of amnesties is ambiguous after a fork. | A block's date is the time of its signer's ledger, and no clock. Revoking an origin's key pardons from the beginning. |
| A culprit can make proofs against its own keys with dates that never lapse. | Dates far ahead of both the ledger and the clock are ignored. |
| A ticket for one release cannot be checked under another, so its holder could not be convicted there. | Such a ticket now names its release. |
| Old vouchers would count against a new allowance. | A voucher has a period. |
| A granted key's thief, or a handover, needs an amnesty too. A push that changes the block length begins another swarm unawares. | Left to the studio's commands. |
| A player stays linked to an origin's node for the old release, and cannot call the same key twice. | It leaves an origin that lacks its lead. |
| At a rollback, links share nothing until both ends have the older manifest. | Links are kept while a peer waits for a successor. |
| An update deletes objects that the node believes whole, and labels lie with a release. | `Input::Deleted`, and the store moves the labels when the lead changes. |
| A reused slot would have a block in flight fail its signature. The same hash with another length would share a file. | Slots are never reused, and the catalogue refuses such a release. |
| A newcomer that holds only the hotfix shares nothing with those who have yet to hear of it. | Not met. Naming objects without a common release would cost the secrecy of channels, and the ledger spreads in a few round trips. |

## Limits

- A proof shows 1 KiB of its object to the whole swarm, also if that is a private beta's.
- Blocks that the transport already has still leave after a withdrawal.
- An expulsion under a ledger that is over 90 days old lapses at the next promotion. Its culprit is expelled again at its next bad block.
- A catalogue never shrinks while its node runs. At 4,096 releases or 2^20 objects the driver starts another node.
- An origin draws introductions from all its players, so those of a small beta get few.
