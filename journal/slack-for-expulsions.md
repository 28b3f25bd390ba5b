# Slack for expulsions

## The problem

A polluter must be expelled in two key intervals, and the wait for a key took one of them. A real stampede took 2.75. In the simulator,
at b72c93a3, `real-rates` took 1.02 and `stampede-culprits` 1.43. The origins' new limit on players had taken the latter only from 1.51.

`real-rates` is `kestrel-real` with 640 MiB, four origins and six `stale-key` forgers.

## Two designs

**Staggered origins** (e69bfc74, taken back in fbe94aed). Each origin discloses at its own phase, and has the others stamp its seals, so
every peer follows every chain.

**Tripwires** (9692cd53). Each origin discloses three short keys between two real ones. They can fail a block and never pass one.
[The specification](../docs/spec/checking.md#reject-only-keys) has the argument. The `stale-key` forger now solves for every tripwire that it
knows as well, and aims just after tripwires and keys.

`patchswarm-lab sim --engine messages`. Seeds 1 to 3 are given for `real-rates`, and seed 1 for the rest.

| | before | staggered | tripwires |
| --- | --- | --- | --- |
| `real-rates`: slowest expulsion, intervals | 1.02, 1.03, 1.04 | 0.28, 0.27, 0.27 | **0.27, 0.28, 0.29** |
| score | 1.244, 1.278, 1.244 | 1.246, 1.272, 1.249 | 1.244, 1.274, 1.247 |
| overhead, % | 0.39, 0.45, 0.42 | 0.53, 0.53, 0.60 | 0.55, 0.56, 0.54 |
| MB of pages, stamps and tripwires that players received | 13, 14, 13 | 45, 44, 48 | 21, 20, 21 |
| processor seconds charged to players | 1,130, 1,150, 1,128 | 1,154, 1,151, 1,172 | 1,151, 1,151, 1,152 |
| the same with three origins dead from 15 s: slowest expulsion | 1.03 | 1.03 | **0.27** |
| `stampede-culprits`: slowest expulsion | 1.43 | 1.39 | **0.75** |
| culprits; score; overhead, % | 837; 1.63; 7.1 | 908; 1.66; 8.0 | 1,054; 1.70; 8.1 |

Seeds 4 and 5 of `real-rates`, on a later build, both gave 0.28, and seed 2 of `stampede-culprits` 0.80. The floor is 0.25. Staggering gains nothing with one origin left, which is just
when slack is needed, so we chose tripwires.

## What they cost

- **Overhead rises by an eighth of a point at real rates.** We expected the longer pages to be the cost, and they are a tenth of it. The rest is
  an expelled peer's good blocks, which are dropped: about 500 and not 50, since no key has passed them yet. Staggering pays this too.
- **Attackers with spare tickets come back sooner.** The stampede has a quarter more culprits, and its score is 4% worse.
- **A waiting block is read 1.5 more times** on average, by arithmetic. It was written seconds before, so that should be from the page cache.
  We did not measure it on a real player.
- **An origin multiplies each byte 14 times and not 8.** See [tagging far ahead](tagging-far-ahead.md). A page has 532 bytes and not 340.

## Choices

- *Signed, and not links of the chain.* A link would disclose the key before it, so its timing would be a matter of safety, and a false key would cost four
  times the hashing. A signed tripwire is a hash of its key and shows nothing. It costs 64 bytes and one verification, and chains are as they were.
- *Two bytes.* With one, a forgery would get by once in 128 times, which a launch with a thousand culprits would see.
- *Every tripwire, and not only a block's first.* A forger near an origin learns of one before its victim does.

`scripts/break-builds` stopped catching the build that skips one check in twenty, since tripwires now fail most bad blocks before a key sees them. That build now has blind tripwires too.
