# Masked tags in signed pages

Pages have since gained [tripwires' tags](slack-for-expulsions.md), and have 532 bytes.

## The problem

A peer must check a mix that nobody has seen before, with symmetric keys, among colluders who know the whole patch and pool
everything they are sent.

## What others do

We could read only abstracts, and none for the third paper. The details are from memory, and should be checked before they are quoted.

| | idea | how ours differs |
| --- | --- | --- |
| Agrawal and Boneh, *Homomorphic MACs* | A tag is an inner product with a secret vector, plus a pseudorandom pad. Tags travel in packets and are mixed with them. Verifiers hold subsets of the keys, which resists a bounded number of colluders. | The same shape: a linear map and a pad. No peer holds any key while it matters, so the number of colluders is irrelevant. |
| Li et al., *RIPPLE* | Delayed keys allow any collusion. It names tag pollution: spoil a tag that the next hop cannot check, and good packets fail further on. Its nested tags follow each node's distance from the source. | No tags ride in blocks, and a page is signed, so a spoiled one stops at the first honest peer. A swarm that rewires has no distances. |
| Le and Markopoulou, *TESLA-Based Defense Against Pollution Attacks* | Homomorphic MACs with delayed keys for peer-to-peer systems, with a controller that helps to find attackers. | A failed MAC only starts a search. The evidence uses no key and no controller. |
| TESLA (RFC 4082) | A one-way key chain. A packet is safe if, by a loosely synchronised clock, its key cannot be out yet. | The same chain. A signed answer to a fresh nonce replaces the clock, which a paused machine gets wrong. |

## The forgery bound

Write a payload as the good one for its coefficients plus an error `E`, of `R` rows of 64 bytes. False coefficients are just another
`E`. The block passes exactly when `M · vec(A · E) = 0`. Take BLAKE3's output as random, so that masked tags and earlier keys say
nothing of `A` and `M`, and let a stamp show that `E` was fixed before the key came out.

- Each of the 8 rows of `A` sends `E` to zero with chance 256^−rank(E). So `A · E = 0` with chance at most 2^−64, which one wrong byte reaches.
- Otherwise `M · v` is uniform over 8 bytes, and zero with chance 2^−64.

The sum is under **2^−63**, whatever the block's length, as the design says. A pass or a failure is seen only after the key is out,
so an attacker learns nothing from its tries. A full launch delivers 250,000 × 152,588 blocks, about 2^35.2. If every one were a
forgery, the chance of any passing would be under 2^−27.8, or 4 in a billion. This is an argument, not a measurement.

It assumes honest origins. Whoever has an origin's key can get bad blocks accepted, and so get honest peers expelled for mixing them.
The file's hash still holds.

## Why masks

Nine tags of 8 bytes are linearly dependent. The weights that cancel them, applied to the source blocks, give an error that the MAC
cannot see, and finding them needs no key. `crates/trust/src/mac/tests.rs` carries this out: the forgery passed under **20 of 20** keys
given bare tags, and **0 of 20** given masked ones. It also passes if two generations share their masks, because adding their pages
cancels them. So there is one mask for each patch, chain, key, generation and source block.

A peer's private MAC is the same construction under a key that it never discloses. There the masks, weighted by the coefficients,
are what make the tag cover the coefficients and the generation.

## Why a page is one generation under one key

A page is 340 bytes, of which 64 are its signature. All 4,769 pages of a 40 GB patch are 1.6 MB an interval, yet a peer needs only those of the
few generations that it is fetching. Larger pages would share a signature, but would carry tags that most peers never use, and make origins
read generations that nobody asked for. We did not build them: the signature is a twenty-fifth of the cost of issuing a page of 256 KiB blocks.

`cargo run --release -p patchswarm-trust --example costs`: medians of 101, one core of a shared Xeon with GFNI, warm caches.

| µs | 16 KiB blocks | 256 KiB blocks |
| --- | --- | --- |
| expand a key | 2.2 | 7.3 |
| tag a block | 1.6 | 16 |
| issue a page | 78 | 504 |
| hash the generation first | 99 | 1,483 |
| verify a page | 65 | 51 |
| unmask a page | 0.2 | 0.2 |
| issue / verify a stamp (127 bytes) | 31 / 61 | 20 / 50 |
| verify the next key (51 bytes) | 0.4 | 0.3 |
| verify key 4,096 from the anchor | 1,195 | 1,061 |

Hashing a large generation costs three times as much as tagging it, so issuing a page leaves the hash to its caller, who can tag under several keys
for one hash.

## Two traps in the key chain

There is no signed commitment: a chain's name is the hash of its start, and every stamp and page signs the name. So a key that hashes to
its anchor is not yet an origin's, since anyone can make up a chain. A pass is safe regardless, because it needs a page and a stamp that name the
chain. But a peer must not store or relay a key until one of those has.

A false key of 51 bytes can cost a millisecond of hashing, twenty times a false signature. That is why chains stop at 4,096 keys, and why one false
key should cost its sender the link.
