# Attackers: a wrapped honest node, with one variant to a link

## The problem

A promise that holds against a feeble attacker shows little. The attackers had to reach deep into the
protocol, run unchanged in the simulator and as processes, and not need rewriting whenever the protocol changed.

## Choices

**Wrap an honest node, but take over serving.** Only rewriting the node's blocks would limit an attacker to
what it has downloaded and to the links that an honest peer keeps. So a turned attacker serves from the true
patch and keeps the links that its node drops, while the node goes on sealing and fetching real stamps, pages
and keys to spoil. This was decided by reading, not by trying both.

**One variant to a link.** Most misconduct costs the link at the first offence. With a variant drawn for each
message, the loudest would always end the link before a quiet one had had its chance. The price showed in a real
run with seven victims: the flooder sat on harmless variants for the whole run, and only 10 kinds of deed
were counted. It now gives up a link after six intervals, unless it is leeching there.

**The forger's equations keep the newest key at each pivot.** When a block has no room for all keys, the
oldest must give way. Solving afresh for each key and each block length would be cubic in the width. In an
echelon form where the newer equation wins each pivot, any number of the newest keys, on any prefix of
the columns, can be read off directly. A test checks the exact count: 7, 15 and 31 keys for 64, 128 and 256 bytes.

## Wrong guesses

- A flooder at 2,000 small messages a second was meant to add to its blocks. They share one uplink and small
  messages go first, so in a simulated launch it sent 206,000 of them and no unrequested block at all. Its
  chatter now waits when its blocks do.
- One interval of missed turns seemed enough to make up. `stale-key` aims at either edge of an interval, so two
  can pass between chances: it sent 100 of 120 forgeries until it could make up two.
- We expected bad blocks to be the danger. They were the mildest attack, since they end in expulsion.

## What the first runs found

Simulated, one seed each, on the protocol as it was at `ae102bd` or shortly before. These are the figures that
prompted changes, not the present ones.

| attack, and swarm | p99 wait | overhead | finding |
| --- | --- | --- | --- |
| `corrupt`, 3 of 63 | 28.8 s | 2.6% | for comparison |
| `frame`, 3 of 63 | 30.5 s | 17% | 9,700 good blocks were sent as suspects, and cost no link |
| `rejoin`, 3 of 63 | 30.6 s | 17% | 100 identities, about 95 bad blocks each: trust grew before any verdict |
| `mixed`, 3 of 63 | 52.0 s | 84% | 27,000 true proofs against keys with no ticket; real injectors stayed 19 intervals, which breaks promise 4a |
| `withhold`, 16 of 405 | 20.6 s | 5.8% | for comparison |
| `eclipse`, 16 of 405 | 36.8 s | 5.7% | a player's last blocks went from one trickling attacker to the next for 25 s, as theirs were the oldest offers |
| `time-lie`, 16 of 405 | 17.2 s | 6.1% | liars were most of the origin's first links, and it doubted a right clock, which breaks promise 5f |

## An attacker that fell silent

The test `bad_mirrors` once failed because its forger had reached nobody. The forger's honest node had sent a batch of eight blocks to a player that had just crashed,
and the attacker kept that dead link. It serves only while fewer than six blocks are leaving, so it sent nothing more. Batches had been smaller before. Blocks that the
honest node left on a link that it has dropped no longer count. The test is unchanged.
