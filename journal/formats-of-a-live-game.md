# The formats of a live game

This is a design. Parts and the seal were built [with some changes](sealed-releases-and-parts.md). Chunks and deltas [were built otherwise](a-hotfix-costs-what-it-changes.md).
Figures are measured unless they are marked (R), which means only reasoned.

## The problem

A trial of a month of a 3.4 GB game showed that a release knows nothing of the one before it.

- A hotfix of 82 bytes became a new file of 2 GB for every server. A player who had 1,495 of 2,051 MB fetched 1,823 more.
- With no delta for a player's version, 777 bytes at the start of a pak cost the whole pak.
- Nothing signed says which release is live, so a rollback needs `--allow-older` in every launcher.
- There are no pre-loads and no parts.

Three other jobs want to change the same bytes. CDNs refuse or do not cache a large object (Fastly above 20 MB, Cloudflare above 512 MB). A download is one file, which FAT32
cannot hold and which cannot be freed as it is applied. And an update needs a signed yes that expires. Every format that we ship must open for good, so we design these together.

## 1. A release is a list of objects

| option | a hotfix on the servers | a download that has begun | swarms | verdict |
| --- | --- | --- | --- | --- |
| Cut today's file into parts of 16 MiB | everything again | lost | one | It ends only the CDNs' limit, and is one more format to keep. Not built, for that reason. |
| A hotfix is a small patch that names its base | the delta | kept | one for each link of the chain | A newcomer joins several swarms, each with its own keys, tickets and culprits. A withdrawn base must go on running. |
| Append generations to the base's file | at least one generation | kept | one | Proofs do not change, as a generation's value depends on its place and places are kept. But every generation except the last must be full, so a delta of 82 bytes soon costs 8 MiB, and dead generations need holes. |
| **Each generation is an object with its own length and hash** | what is new | kept | one | Chosen. |

A fourth kind of manifest has a table in place of `size`, `file_hash` and the values:

```
objects = list of (len:var ‖ hash[32])          hash is plain BLAKE3 of the object; 1 <= len <= 32 × block_len, and at most 16 MiB
```

- Generation `g` is object `g`. Its blocks have `64 × ceil(len / 2048)` bytes, as the last generation's have today, so the MAC and the coder do not change. `Layout` becomes a table.
- A proof's opening climbs to the object's hash as a root, as it does today in a patch of one generation.
- On a disk or a mirror it is `objects/HH/HASH`, beside the manifest. It never changes, so a cache may keep it for good, and it is fetched with no range.
- A download is a folder of such files. Whatever a new release also lists is kept, an applied object can be deleted, and no file passes 16 MiB.
- A withdrawal names a manifest, and no object. So the fix goes on using the withdrawn release's bytes.
- The table takes 36 bytes an object: 0.7 MB for 150 GB.

**The cost (R).** Segments do not cross objects, so objects are on average a little short of full, and each has its own tag pages and `Have` bit. `release` fills objects with whole segments in the order of the build. With
`--base` it keeps a base's object while at least half of it is still used, and otherwise packs the live segments anew. That bounds what a newcomer fetches in vain at twice the need, and one piece in a hotfix leaves an object seven eighths live.
A hotfix is still a new patch with a new swarm, which players join holding most of its generations.

## 2. Pieces end where the content says

We put the files of four real versions of Panda3D (1.10.11 to 1.10.14, 166 to 169 MB each) end to end, as a stored pak, and counted the compressed megabytes (zstd, level 3) of the pieces that the older one lacks.
The cuts by content are FastCDC's, from a quarter of the mean length to four times it.

| pieces | how many | whole | 11 to 12 | 13 to 14 | 11 to 14 | 777 bytes put in at the start | 82 bytes changed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fixed, 512 KiB | 317 | 50.8 | 52.8 | 50.8 | 47.6 | **50.8** | 0.24 |
| fixed, 4 MiB | 40 | 48.1 | 50.1 | 48.1 | 46.4 | **48.1** | 1.69 |
| by content, 64 KiB | 2,311 | 55.3 | 48.8 | 46.2 | 40.0 | 0.02 | 0.02 |
| by content, 256 KiB | 552 | 52.0 | 47.2 | 45.3 | 39.6 | 0.11 | 0.25 |
| by content, 1 MiB | 142 | 49.2 | 46.8 | 45.4 | 40.2 | 0.78 | 0.59 |

We had guessed that cuts by content could replace deltas. They cannot: a recompiled engine shares only a tenth to a fifth of its pieces with the last, where a delta is about 5 MB. But only they keep a shifted pak
from being stored and fetched whole. Small pieces gain almost nothing on real changes and compress worse, so the mean stays where the fixed length is now, at 512 KiB to 4 MiB by the game's size.

So the index lists each piece's length beside its hash. Only `release` must cut, and a player only for a file that matches no version it knows. The risk is in rewriting a pak in place, whose plan assumes pieces of one length.
If that proves costly, keep fixed pieces for the plan and use the cuts only inside `--base`, and compare the two.

**Deltas become recipes.** A segment says which pieces it reads and which it makes, all by hash, and in which object it lies. It no longer belongs to one old version. `--base` carries forward the recipes of the last few releases,
with the hashes of the pieces between. A player takes the cheapest recipes that lead from the pieces that it has to those that it needs. For the trial's player three releases behind, that is the sum of three deltas, 76 MB, and not 403 (R).

## 3. A channel

This is built, with [some changes](channels.md).

```
channel = "patchswarm channel 1\n" ‖ list of handover ‖ grant ‖ word
handover = new_publisher[32] ‖ signature[64]                                       by the key before it, over the product and the new key
grant    = product ‖ name ‖ serial:var ‖ live:release ‖ list of release ‖ renewer[32] ‖ valid:var ‖ signature[64]     by the publisher
release  = patch[32] ‖ place:bytes                                                 a path from the channel's folder, or a URL
word     = hash of grant[32] ‖ expires:var ‖ signature[64]                         by the renewer
```

- `promote` signs a grant with the next serial. An install remembers the serial for each product and name, and refuses a lower one. That replaces the release's number as the guard, so a rollback is a higher serial that names an older release.
- The renewer's key is on a machine that signs a new word every so often. A thief of it can only keep a grant alive, and only for players that never saw a later one. It cannot name a build.
- An unexpired word for a grant that names the release is a yes. So the expiry bounds a withdrawal that nobody could deliver. Origins that follow a channel say yes only under an unexpired word, which ends the case of a lone origin with an empty disk.
- The expiry is judged by an origin's stamp if there is one, and otherwise by the player's clock. A player that sets its own clock back can freeze only itself.
- A launcher pins the first key. Each handover is signed by the key before it, and an install remembers the last that it has seen.
- The grant's list has the earlier releases that servers should still serve. A follower keeps the objects that any listed release names, and deletes the rest.

We weighed one signature with a long expiry, and rejected it: either the key that signs builds is online, or the expiry is too long to bound anything.

## 4. A sealed release

Each segment and the index are encrypted with XChaCha20-Poly1305, under a key derived from `unlock.key`. The nonce is random, and stored with the segment. Objects are hashes of the encrypted bytes, so the swarm, proofs and mirrors
do not change. The manifest has, in the clear, a hash of the key, and for each old version and each part the objects that it needs. `unlock` signs the key as a third kind of statement, which outranks a list of servers and not a withdrawal.

It leaks sizes, and which objects of a base are kept. A player with an unknown version pre-loads the whole build. A sealed release names parts by number, since a name such as `expansion` would tell.

## 5. Parts

The index lists parts in the order in which they commit. Each entry has a part's number, 0 for all installs, and a flag for "write only if absent". No object holds segments of two parts, except for pieces that both use, which go to the earlier.
The install's record keeps the chosen parts, and its state is kept for each part.

## 6. Tickets

A seeder's ticket is signed over the admission key and not over a patch, under a new label. A proof carries its ticket, so it still verifies with the manifest alone. A player's ticket stays bound to one patch, as an expulsion is.
The numbered tickets that would shorten the log of culprits change the same format, so both go into one new version of it.

## The order of building

1. `Layout` as a table, objects on disk and on mirrors, and the download as a folder. This alone ends the CDNs' limit and FAT32's.
2. Cuts by content, recipes, and `--base`.
3. The channel, `promote`, `status` and `--follow`.
4. Parts, and then the seal. Their fields go into the index at step 2, so that it changes once.
