# Bridges and shelves

This goes on from [seeders before crowds](seeders-before-crowds.md). All launches are simulated, and `T` is the key interval.

## What was mended

Fewer polluters go free: blocks that nothing can judge yet [wait on disk](bugs/requested-blocks-were-dropped-unjudged.md), [pages beyond a gap](bugs/a-gap-in-a-log-hides-later-culprits.md) are passed on,
sources [give out proofs faster](bugs/the-word-outruns-the-proofs.md), and audits [go further](bugs/a-holder-can-be-too-many-hops-away.md).

| launch | before, in `T` | after | cause |
| --- | --- | --- | --- |
| 77000806 | 4.89 | 1.07 | [stale calls after a pause](bugs/a-thawed-peer-answered-every-stale-call.md), and [a new holder among liars](bugs/liars-slow-an-audit.md) |
| 77001249 | 10.11 | 1.03 | [the origins' share for collectors](bugs/the-word-outruns-the-proofs.md) |
| 77002227 | 2.55 for a proof | holds, narrowly | [copies of proofs](bugs/a-bridge-sent-everyone-every-proof.md) |
| 61000302 | 2.98 | **2.12** | [tag pages fill a slow origin](bugs/reviews-waited-behind-tag-pages.md) |
| 77002397 | 2.82 | **2.76** | A player with no link left has never heard the one address that would lead out, most likely since [hearsay](bugs/a-path-known-only-by-hearsay.md) is not passed on. |

Of 30 plans that had once been late, under three salts each and cut short, 46 launches were late before and **37 are now**. The mends were chosen on those same plans.

## Trials

Each ran alone on 22 plans that were known to be late, under four salts, cut short. The mean is of each launch's slowest expulsion, counted as at most `4T`. Differences of five launches, or of 0.08, are within the noise.

| change | late, of 88 | mean | kept |
| --- | --- | --- | --- |
| none | 61 | 2.41 | |
| reviews go on the control lane | 54 | 2.35 | yes |
| offers of proofs keep to the uplink's pace | 56 | 2.33 | for up to `T/4` |
| with no keys, a block is audited after `T/4` | 56 | 2.32 | yes |
| audits go past seeders | 58 | 2.32 | every other one |
| a forwarder relays 16 sketches in vain | 61 | 2.33 | eight |
| a proof that was offered is only named to parents | 61 | 2.36 | yes |
| sketches go to eight nearer neighbours | 59 | 2.31 | no |
| an unlisted proof is offered to all after `T/8` | 59 | 2.34 | no: a mass conviction would flood |
| a new proof is named to all who are nearer | 60 | 2.36 | no |
| it is pushed to four parents | 62 | 2.42 | no |
| answers with proofs take half of the uplink | 61 | 2.40 | no |
| parents' links are favoured | 64 | 2.45 | no |
| a forwarder seals half as often | 60 | 2.39 | no |
| a player fetches only the nearest keys' pages for others | 60 | 2.42 | no |
| a block is audited `T/4` after its key, if its page is late | 69 | 2.50 | no |

Passing over holders whose leads came to nothing made a bundle of these no better.

## What is left

| cause | seeds |
| --- | --- |
| A chain of three or four players starts cold, at `T` of about 0.6 s. Link, stamp and page take a sixth of `T` at each hop. | 81010815, 78004259, 90001339 |
| Attackers flood a slow bridge's downlink before it can cut them. | 78002232, 78004072 |
| A newcomer's handshake and hello wait at an origin whose line is full. | 90004571 |
| Whole blocks and proofs fill the downlinks of the only go-betweens. | 90003281 |
| Players behind NATs wait for proofs from one slow origin, which also relays their links. | 90001658 |
| With no origin in reach, a proof waits at each of several players with under 1 Mbit/s. | 90005441 |

Hostile seeders share the favoured turns of a full uplink, but leave any other link at least half of an equal part: `favoured_links_leave_any_other_half_of_an_equal_part`.
