# Three rules that were tried and not kept

An independent test traced three faults, and all three are still open:

1. [Players cancel a busy origin's first copy](bugs/players-cancel-a-busy-origins-first-copy.md).
2. [Without keys, a seeder sends everyone the same part](bugs/without-keys-a-seeder-sends-everyone-the-same-part.md).
3. [A restarted origin is noticed late](bugs/a-restarted-origin-is-noticed-late.md).

[One patch](trials/three-rules.patch) has an attempt at each. It applies to a4bffd89, and nothing keeps it up to date. Its tests are the expected failures on those pages.

| case | before | with the patch, simulated | with the patch, on real processes |
| --- | --- | --- | --- |
| a busy origin's first copy, to 32 players | 87 s simulated; no real player saved by 101 s | 62 s | 0 of 32 saved by 101 s, on overloaded cores |
| a seeder with no keys, and 30 players | 102 s simulated; about 100 s real | 42 s | 71 s, against the test's limit of 67 |
| a far origin restarts | expelled after 2.1 to 2.3T, on real processes | not recorded | 0.94 to 1.45T in six launches; an earlier version took 2.45T under heavy load |

## Why it was not kept

Two of the three real cases still failed, and the patch changes how every download asks and waits. Of the simulator's 157 tests, 153 passed with it, and two were stopped unfinished.
One pinned test failed, and the patch was then changed to pass it. One new test failed its own limit of 25 s, which was then raised to 40 s. The rest were not run again after that last change.

## A busy origin

The case is 4 MiB from an origin with 1 Mbit/s, which could send them in 34 s. Tag pages, stamps and headers take over a third of that line, so about 60 s is the least. These are simulated waits, each with the changes above it.

| change | 32 players | 8 players |
| --- | --- | --- |
| none | 87 s | 46 s |
| Players wait up to 60 s for an origin that is heard, and cancelled blocks are named again | 72 s | 51 s |
| A hint lasts for its blocks, and counts for an interval after sources were scarce | 68 s | 46 s |
| A slow origin is asked only for its next block, and the last generations are named by what they lack | 61 s | not run |

The finished patch gave 62 s. We guessed that patience would be enough, and it was not: the players' records showed one generation with 16 blocks out while another had 42.

- Players follow a hint only while two neighbours have nothing to offer. After each key they all have something, for a moment.
- Each player keeps four requests standing, and a round of the takers took 8 s. So a request was served 30 s after the hint that led to it.
- Naming generations in turn never makes up for the head start that the first, unguided requests give some.

A quicker first copy keeps all generations open at once, and players asked each other in vain 47,600 times where they had 27,100. The pinned test caught that. Pausing a player's guesses after one miss beside a slow origin gave 25,900. A pause after the second or third miss gave 33,200 and 38,000.

## A seeder with no keys

The case is 8 MiB, a seeder with 3 Mbit/s, and 30 players whose only origin dies halfway. In the patch a player gathers one generation at a time, drawn by lot. That alone leaves four players on each of eight generations, who all finish together.
So the seeder gives the first taker of each generation, its bearer, 32 times the others' share. What failed on the way:

- One bearer for each generation gave 27 s in the simulator, and 80 s on real processes. Bearers moved on before they had finished, and their generations never got another.
- A player went by the generation that it had last asked a source for, and lost that whenever its requests to others covered the rest for a moment. The one of which it has asked sources for most did better.
- Multiplying a bearer's share by 32 let a liar push an honest taker below the least share. Giving all others the same share let a caller's lag count for nothing. Two tests caught those, so the patch scales the others' shares down.

## A restarted origin

In the patch, a peer that has heard nothing of any chain for 5T/8 has missed two tripwires. It sends a challenge, dials a silent origin again, and audits. A new link to its only origin brings a challenge at once.
An origin that merely pauses for that long would get a dial from each neighbour. This rule also notices [a firewall that comes on just after a key](bugs/a-silent-link-kept-a-player-from-tcp.md), if that page's test is given a tripwire first.

It is the only one of the three that passed on real processes, and it has not been tried without the other two.
