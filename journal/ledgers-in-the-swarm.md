# Ledgers in the swarm

How peers pass [the ledger](the-ledger.md) on, and what confirms one. [The specification](../docs/spec/games.md#confirmations) has the rules. All figures here are from the simulator.

## The problem

A stamp had a mark of about 42 bytes for each channel that its origin followed. Origins sent each channel encrypted on every link, and players guessed from hashes whether a channel of the same name had taken the place of theirs.
Amendments travelled as four further kinds of statement, and origins vouched for each other. An origin that followed no channel could say nothing of one, and a web server could confirm with a file that nothing showed to be fresh.

With one ledger, the question is only whether the player holds the one that a sure origin holds. But a ledger can have megabytes, where a statement fitted a frame.

## Choices

| question | options | choice, and why |
| --- | --- | --- |
| What does a stamp name? | the change's id; the content's hash; both | Both, in 32 bytes. A stolen key can sign other content under the same change, so the hash is needed. With the hash alone, a player cannot tell an origin that is a moment behind from one that is ahead, and must call it. |
| Push or pull? | the whole ledger on every link; a head, and parts on request | Pull. A push costs each link the whole ledger at every connection. A head has 42 bytes. |
| Which lane? | evidence; control | Control. Its order is what lets a withdrawal follow the head that explains its signer, and a head cancel the parts before it. A part of 16 KiB holds up a stamp for 130 ms at 1 Mbit/s. |
| How many senders at once? | several; one | One, so that a peer holds one unfinished ledger, and knows whom to blame for it. |
| Who decides at an origin? | each release's node; one keeper | The keeper, since a receipt is for the game. A node that has checked a later ledger confirms nothing until the keeper has synced it. Otherwise an origin that has just become sure would confirm an old ledger for the length of one sync, though another origin had shown it a later one. |
| When is the store read? | at every commit; only if no origin answers | Only then. A bucket would otherwise take a request from every player of a launch that is well. |
| Does a withdrawal still travel alone? | only in the ledger; both | Both. It needs no fetch, and stops an origin whose keeper is unsure. |

A history is its signer's own claim, so a thief's ledger can list the true one as earlier. A player therefore also fetches the ledger of any origin that confirms another than its own, whatever its history says.

## What it costs

`sim scenarios/launch-100.toml` gives the same score and overhead as 7b128498 to every digit, under seeds 1 to 3: 1.1530, 1.1537 and 1.1597. A launch with no ledger sends the same bytes.

The next table is of the time from a commit's question to its clearance. It is `scripts/flaws/committed.toml` with 60 players and no withdrawal: one origin of 40 Mbit/s, and a round trip of 20 ms. Each row has three seeds, and so 180 commits.

| program | ledger | median | worst |
| --- | --- | --- | --- |
| 7b128498 | none | 23 ms | 56 ms |
| this | unchanged | 21 ms | 56 ms |
| the first scheduler | 35 KB, changed every second for 30 s | 14.3 s | 25.4 s |
| the present one | the same | 0.30 s | 5.4 s |

## What failed

**Serving askers part by part, in turn.** It seemed the fair way. But every neighbour of an origin hears of a change at once, and all asked the origin. They then all finished together and late, so none could help another, and the next change
threw their parts away. All 400 random launches had passed, since they have four changes at most. Now a sender lets whoever has begun finish first, and a receiver leaves an origin after 500 ms without a part if a neighbour has a ledger on offer. The two were not measured apart.

**Ranking senders only by their wasted turns.** Once a busy origin had wasted one, liars who kept calling under new keys were ahead of it for good. An origin now has at least every other turn.

**A cache's copy of a withdrawal.** A cached file used to be final if it began as a withdrawal. A ledger never does, so the reader asked again past the cache, and lost the copy if the server behind was down. A test of the old rule caught that. The reader now looks for the patch's withdrawal in the ledger.

**Ending a caller's question at the withdrawal.** The origin's head had come just before, and its ledger named the replacement. A player behind a stale cache thus ended with 11. It now waits up to 2 s for that ledger.

## The checks

Each simulated origin runs the real `Keeper`, against a store that gets each change at once, late or never. The checker holds a commit to the ledger that was confirmed, and an origin to its source and its receipts. The old excuse for an origin that had lost its disk no longer covers one that gave a receipt.

`scripts/break-builds` has three new flaws: a commit on any ledger, a commit against the channel, and a confirmation while unsure. Three flaws were missed at first, each because the product has a second way:

- An unsure origin with an empty disk has no channel that serves the release, so it confirmed nothing anyway. The scenario now restarts it with its disk.
- An origin that forgets a withdrawal has it from its keeper. A new scenario restarts a seeder.
- A peer that keeps a withdrawal to itself still passed on the ledger that has it. The flaw now hides both.

The simulator has no forks, handovers or restored stores. The rules' tests have the swarm's side of those, and the ledger's model the rest.

## Known weak spots

- Each change sends the whole ledger to every running peer. With thousands of releases that is about a megabyte each, and a round trip for each 16 KiB. A difference from the last ledger would have some hundred bytes.
- A full origin turns a peer away before that can ask for its ledger. The peer must then get it from a neighbour.
- A plain patch's origin trusts its disk, so `get --confirmed` believes one that has lost a withdrawal and has nobody to tell it.
