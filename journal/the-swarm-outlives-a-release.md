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

**A swarm** is the releases of one game that have the same origins' keys, admission, openness, key interval, skew and block length. `Manifest::swarm` hashes those.
Keys, tripwires, pages, stamps, logs, surveys and vouchers are signed for the swarm. A plain patch, or a release from before ledgers, is a swarm by itself, whose id is the patch's. Its formats do not change, so all that users have stored opens as before.
A release with other terms begins another swarm, and its driver starts another node.

**A node holds releases.** It starts with one, and its driver adds and removes others. One of them **leads**: a player fetches, confirms and saves that one, and the node dials under its name.
The node's **catalogue** gives each distinct object a number, for good. The first release's numbers are its generations, and later objects are appended. Inside the node and towards its driver, "generation" means that number.

**On a link** each end lists the releases that it holds, each with a slot of its own choosing. An object is named `slot << 20 | generation`, by the *receiver's* slot, so no lane can overtake the list that explains a name.
One module translates at the node's edge. No signature covers such a name. The handshake still names one release, the caller's lead, and a node answers under all that it holds. So the desk still answers for a release that is not served.

**A link's reach** is the objects of the releases that both ends hold, that are not withdrawn, and that the neighbour's ticket has covered at some time on this link. Ranks, hints, blocks, pages, reviews and suspects go only to a link that reaches their object. A link that reaches nothing for four intervals is closed.

| the issue asks | the answer |
| --- | --- |
| Links, tickets, checked blocks and expulsions outlast a promotion, a rollback and a rollout | The node does. A game's ticket covers each new release. A ticket for one release still works, and travels beside that release in the list. Unfinished generations that the new lead does not want are closed, and their unchecked blocks still get a verdict. |
| A player serves every object that it has | What was whole stays whole when the lead changes. At a start, `Selection::kept` names what is on the disk and not wanted. It is hashed when first served. In a rollout, a player holds both releases. |
| A proof needs only the publisher's signed data, and cannot be replayed or redefined | A block's signature covers the game, a date, and its object's hash, length and block length. That claim is true or false whatever any manifest says. The proof carries the object, so any release of the game verifies it, even one that does not list the object. |
| Tags and masks stay unique | Masks are drawn from the key and the object's hash and length, and a page's signature covers those. The same object has the same page in every release, and no two objects share a mask. |
| A withdrawn release's own objects stop being served | It leaves every reach at once, blocks that wait to leave are recalled, and no stamp confirms it. The node stops altogether only when all that it holds is withdrawn and its driver's patience has run out. |
| Sealed releases and other channels do not leak | The reach. A sealed release's own objects are ciphertext, and the link never carries a manifest. A proof shows 1 KiB of an object to the whole swarm, but only a peer that was admitted to that object can cause one, and it could publish the object anyway. |
| An expelled key stays out | Proofs are for the game, and are kept in the game's folder. Logs are for the swarm. In a new swarm the origins list their proofs again. |
| What is stored about culprits is bounded | A proof or a log lapses 90 days after its date, by the date of the ledger. That is eleven times a usual ticket's life. |
| The owner can void expulsions since a date | The date has the signer's time, and how many amnesties it knew. An amnesty voids a proof whose signer did not know of it, and whose time is not before its start. It voids every earlier log, and origins list again what still stands. `revoke` of an origin adds an amnesty. |
| Allowances | One account for each key and swarm. The allowance is 1.2 times the largest release, and begins anew at each promotion, as it did when each release had its own. |

A polluter chooses its blocks' dates. So a receiver drops, without blame, a block whose proof would be void or over 30 days old by its ledger, or that is over an hour ahead of a clock that a stamp has checked.

**Statements** keep one machine for each release, since places, withdrawals and questions belong to a release. Only the lead's trades ledgers. A stamp has a word for each release that its origin holds.

## The interface

```rust
// patchswarm_trust
Manifest::swarm(&self) -> PatchId            // equal for releases that one node can hold
Catalogue::new(&Manifest), .with(&Manifest) -> Option<Catalogue>   // None: another swarm, or full
Catalogue::number(release, generation) -> Option<u32>, .generation(release, number) -> Option<u32>
Catalogue::manifest() -> &Arc<Manifest>      // its layout() and object(number) are the catalogue's
Proof::verify(&Manifest)                     // any release of the game; ProofError::Void if lapsed or pardoned

// patchswarm_protocol
pub struct Holding { manifest: Arc<Manifest>, leads: bool, ticket: Option<Ticket>,
                     selection: Option<Selection>, stored: Stored, places: Vec<Place> }
pub struct Selection { payload, generations, held_max, kept: BTreeSet<u32> }  // by the release's own generations
Input::Hold(Box<Holding>)        // again for a held release: makes it lead, or replaces its selection
Input::LetGo(PatchId)            // never the last one
Input::AwaitSuccessor(Duration)  // how long links are kept once everything is withdrawn; zero until told
Input::StatementsOf(PatchId, Heard), Output::StatementsOf(PatchId, Order)  // the untagged ones are the first release's
Output::ReviewProofs(Arc<Manifest>)  // delete the kept proofs that no longer verify, and answer
Input::ProofsReviewed(Vec<PeerId>)   // with the culprits of the rest
Event::Hold { release, leads }, Event::LetGo { release }, Event::ReleaseWithdrawn { release }, Event::Pardoned { culprits }
Node::catalogue() -> &Catalogue, .lead() -> PatchId, .holds(PatchId) -> bool, .can_hold(&Manifest) -> bool
Node::is_whole(number) -> bool, .progress_of(PatchId) -> Progress
Node::number_of(name) -> Option<u32>, .number_sent(link, name) -> Option<u32>, .name_on(link, number) -> Option<u32>  // for attackers

// patchswarm_protocol::store
pub struct Home { release: PatchId, disk: Arc<dyn Disk>, labels: Option<Arc<dyn Disk>> }  // by that release's own offsets
Store::holding(&self, &Catalogue, &[Home]) -> Store
```

- After `Input::Hold`, and before it runs any further job, the driver makes the next store with `Store::holding`. An object lives in the first home that lists it, or else where it did. Jobs on the older store may still finish, so an object that changes its home must be the same bytes in both.
- A source wants all of every release. A player wants its lead's selection alone, and of other releases it only keeps. `Output::Save` is for the lead, and comes again after each `Hold` that leads.
- `Stored` speaks only of objects that the node does not have yet.
- `Event::Withdrawn` and `is_withdrawn` still mean that the node has stopped for good. It then holds nothing further.
- The driver answers handshakes under the `alpn` of every held release, withdrawn or not, and dials under the lead's.
