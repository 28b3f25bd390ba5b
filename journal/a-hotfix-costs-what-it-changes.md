# A hotfix costs what it changes

[A month's trial](formats-of-a-live-game.md#the-problem) showed three costs: each hotfix was a new copy of the game for every server, a shifted pak was fetched whole, and a player with no delta of its own fetched five times the sum of the deltas.
This page has the choices above [the layer of objects](a-folder-of-objects.md). Figures are from one run each. (R) marks what is only reasoned.

## Two cuts, and not one

| option | what it takes | verdict |
| --- | --- | --- |
| Pieces end where the content says | Every check of an install must run the chunker, which is serial within a file, or guess the version first. The record, the rewrite's journal and their migrations all change. | Not built (R). |
| **Pieces stay fixed, and the index lists chunks too** | Panda3D's manifest grows from 50 to 86 kB. A block that is rewritten in place can have two writers. | Chosen. |

A file with no list of chunks has its pieces for chunks. That covers small files and every release of format 1, so there is one planner. A player runs the chunker only over stretches whose pieces no build lists.

The design had chunks as long as pieces on average. But a chunk that does not compress must fit an object, so a piece is the limit, and the mean is a quarter of it. Segments still make up to a piece, so Panda3D's whole build grows only from 57.9 to 58.3 MiB.

## Players who are several releases behind

| option | servers | player | verdict |
| --- | --- | --- | --- |
| A fresh delta from each old build | all deltas again for each hotfix, and all old builds kept | one delta | This is `--from`, and stays. |
| Compose the deltas at the studio | all deltas again: 25 MB in the run below, where the hotfix adds 1.5 | one delta | Not built (R). |
| **Carry the deltas on** | nothing new | their sum, and a scratch file for the chunks between | Chosen. |

The design had free recipes and a search among them. But a player pays for objects, so a search by segments would fetch a little of every delta (R). Each delta names the build that it leads to, and a player prices each chain and the whole build: 17 routes at most.
A delta keeps only the segments that still lead somewhere, so a file that is replaced in each release costs a late player one copy.

## What a base's objects waste

The design kept an object while half of it was used, which lets a newcomer fetch twice the game. The limit is now on the sum: the emptiest objects go until an eighth is wasted. A hotfix then repacks only enough to make up for what it has killed (R).

## Result

`bench/updates/hotfix.py` makes a game of 3.04 GB: four real versions of Panda3D as a stored pak, and noise for the rest. The noise flatters the shares, but not the bytes.

| | added to the servers | CPU-s |
| --- | --- | --- |
| the first release | 2,896 MB | 40 |
| each of three new engines | 39.9 to 40.9 MB | 44 to 50 |
| a line at the start of a 950 MB pak | **1.46 MB, or 0.048%** | 11 |

Players one, two and three engines behind received 4.5, 8.6 and 12.3 MB, and one who needed only the hotfix 7,760 bytes. A new player received 2,921 MB. One who had reported 1,813 MB of the base needed 1,097 more. That reads as 100.6% kept, since the last report is up to a second old.

`bench/updates/pairs.py` shows what chunks and objects cost a delta, in MB:

| | before | now | HDiffPatch | ratio |
| --- | --- | --- | --- | --- |
| Panda3D | 5.18 | 5.16 | 5.15 | 1.00 |
| as a tar | 5.13 | 5.15 | 5.14 | 1.00 |
| as a zip | 34.49 | 35.41 | 34.25 | 1.03 |
| PySide6 | 14.34 | 14.44 | 13.85 | 1.04 |
| Freedoom's two WADs | 6.09 | 5.36 | 5.12 | 1.05 |

We had guessed that nothing here would improve Freedoom, [which was at 1.19](updates.md#sizes). But its two WADs gain the same assets: HDiffPatch needs 6.03 MB if it takes them one by one. The likely cause of our gain is that a chunk which both have is now sent once.

The commit "Try segments that gather chunks with the same new bytes" goes further, and is reverted by the next. It gives 5.22 MB for Freedoom, 5.13 for Panda3D and 14.44 for PySide6. One run of each on a busy machine took 32, 49 and 142 CPU-s, against 23, 47 and 134.
So little does not pay for the time, or for scattered writes in a pak that is rewritten in place.

A hotfix's floor is one hash of the build. `release` hashes it twice, cuts the changed pak, and indexes the whole base for the delta.

## What it costs, and what was found on the way

- Objects of noise are 81% full, so such a release has a quarter more generations.
- New content is stored twice, in the whole build and in the delta, as it was before.
- A staged file whose objects came out of order has few whole pieces. Once applied objects are freed, a resumed update would fetch most of it again, so its chunks are hashed where they should lie. If a hotfix has shifted them, the file is renamed and only read, where there is room for both.
- A base that is itself a hotfix has hardly any objects. `bases.txt` leads to the others. Failing that, the delta leaves out what cannot be read, since refusing would stop a hotfix for the sake of its size.
- An update that frees its objects could wait for ever if its window filled with those of a later delta. They are counted on top of the window.
- `--keep` carries on from the last release if it is not given. One forgotten option would otherwise reset every player's settings.
