# A checker that can fail

**The problem.** A security review built a product that dropped every bad block and recorded it as `over_quota`. The checker said
"expelled 0 of 10 … Every promise held", because it believed a peer's own reason for a drop. A second review read the checker against
the brief and found eight more excuses. Two promises also got new wording: promise 4 counts only paths that can be found, and 3b lets
a player wait for a proof until it needs one. [docs/record.md](../lab/checker/README.md) has the rules as they now stand.

## Paths that can be found

The old checker had one special case, for a peer behind a NAT that could not know of the peers it might have called. It was built
into the paths that every promise shared, so it also excused 3b and 5e.

The new wording needs each peer's knowledge at each moment, which looked too costly for 10,000 peers. It is not, because peers that
can talk share everything at once. They fall into circles with one set of known addresses, and inside a circle every hop counts. So the
checker keeps one bit set for each circle, and finds the connected parts of each circle. With made-up summaries of `stampede-10k`
(500 culprits, no cuts, a busy machine) that took 0.7 s, and all of promises 3b and 4 took 10 s.

In 2,400 random launches at `de3baf9`, the new reading excused 7 pairs of an injector and a peer. It also added two failures, on seeds
633 and 1577: a wrong clock went unrefused while the true time could come only by a path that nobody could find. No protocol can pass
those. We left them failing, since the wording keeps the exception for promise 4 alone.

The same commit stopped the expulsion clock from restarting when one witness takes over from another. We expected new failures, and
there were none: the other 11 failing seeds had all failed before.

## Dropped blocks

Peers now record their requests. The checker excuses a dropped block only if no request covers it, and only the first from each sender.
A peer cannot gain by leaving requests out, since every block from an honest sender must have one. In the simulator it cannot leave the
block out either, since the harness notes what attackers deliver.

That exposed a real flaw. A muted key could push bad blocks for as long as it liked, and was never expelled. In 1,200 random launches:

| the product | launches that fail | keys that injected | players that never saved |
| --- | --- | --- | --- |
| drops every unrequested block from a muted key | 34 | 3,878 | 0 |
| judges them all | 6 | 7,369 | 9 |
| drops one for each key, and judges the rest | 6 | 4,145 | 0 |

We took the third, at `2776008`. Its six failures had failed before the rule too. Judging them all stranded the players behind a slow
relay (seed 444). Every peer then still fetched every proof, and quicker expulsions meant more new keys and more proofs.

## The review's other points

| what was let through | now |
| --- | --- |
| No deadline without an origin | The clock runs once the witness holds the generation, or once the block has failed and a seeder is linked. |
| A witness that saves and exits | It must have passed its evidence on. |
| A suspension that a restart forgets | It lasts until a proof, a lapse, a wipe or a rollback. |
| A proof that came after the suspension | The origin must have synced it before it signed. The first real run under this rule broke it 9 times in 9. |
| A ten-minute bar, repeated | A bar on an honest peer lasts at most 16 key intervals, and at most 32 in any 64. |
| A peer's own word that it is refused | It must also stop asking for blocks, and the senders' records confirm that. |

Two points remain open, and are only counted.

- **A block that no key reaches has no deadline until its receiver has the generation,** even beside a seeder. In those 1,200 launches
  the clock stopped for want of a key 707 times, 267 of them beside a seeder. To close that, a holder would have to look at a sketch of
  every block that arrives without keys.
- **An origin is never refused.** It doubts its clock when its neighbours outvote it, and goes on serving. With too few neighbours it
  cannot know that it is wrong.

## Proofs on demand

If players fetch a proof only when the culprit calls or their owner asks, a launch in which neither happens would pass a build that
cannot fetch one at all. So both harnesses now call and ask, and the checker fails a run in which they could have and did not.

We considered asking over the wire, as a neighbour would. But a neighbour's question must not start the clock after which a suspension
lapses, and the peer could not have told the two apart. So asking is a command of the owner's. The harness's call comes from the
player's own machine, because a call from the culprit's would be stopped by the very cuts under which it matters most.

Three parts of the wording cannot be met to the letter, and the checker allows for them. A lapse cannot come at exactly 16 intervals.
A peer that was stopped can measure that time only by a wall clock, which the harness may have stepped. And a peer that is killed just
after a call may not have written it down.

## Broken builds

We considered three ways to break the product.

- **A wrapper around the node** would survive any rewrite, but it sees only inputs and outputs. It cannot skip a MAC, only pretend to.
- **A Cargo feature** would keep the flaws compiling. But Cargo merges features across a workspace, so they could reach the shipped command.
- **Patches** are faithful, but go stale when nearby lines change, and need one build each.

`scripts/break-builds` uses edits that name a short piece of text and no file, and plants them all in one scratch copy behind a switch.
The edits needed no repair when the scheduler and the dial loop were rewritten around them. The checker catches all 22 flaws, each
under the promise that we named beforehand, and the same launches hold with no flaw.

| promise | flaws that break it |
| --- | --- |
| record | hides one request in twenty; ignores unrequested blocks without a word |
| 1d | leaves a quarter of the file out of the last hash |
| 2b, 2c, 2d, 2g | signs untested; skips one check in twenty; trusts a public key once in twenty; discloses keys a tenth too fast |
| 3a | believes one accusation in five |
| 3b | loses one proof in twenty; vouches before it syncs; overlooks some calls, or some questions; seeders fetch no proofs; lapses an interval late |
| 4a | never expels; blames its own disk for one culprit in ten; announces one in ten late |
| 4b | forgets one culprit in ten; forgets suspensions at a restart; lapses two intervals early |
| 5e | allows a slow clock twice the skew; says that it is refused and goes on trading |

**A wrong guess.** We first made an origin sit on one culprit in ten for up to two intervals, and the checker found nothing. It was
right. A proof that no log lists is passed from peer to peer, and everyone had shut the culprit out within 1.4 intervals. The flaw now
stops that too. Leaving part of the last hash out also went unseen at first, and rightly: each player found its rot while
serving others, and saved a correct file. That scenario now has a player who serves nobody.

## A flaw that is missed by chance

At `b7326b4`, `scripts/remove-rules` passed, and `scripts/break-builds` caught every flaw but `skips-part-of-the-last-hash`, so it exits with 1. That flaw shows only if a
random rot falls in a generation whose hash it skips. Of seeds 1 to 16 the checker caught it on 12, but not on 1, 2 and 3, which are the script's. The seeds and that
scenario have been left as they are, and the flaw now meets `rotten-output` too. Its patch is one generation, which the flaw skips, so no rot can fall elsewhere. The rot strikes
saved outputs whose players are then restarted. All three of its seeds caught the flaw, and held without it, and the script caught all 23 flaws.

## Flaws that the product had outgrown

At `a885a0c9`, `scripts/remove-rules` caught all 40 removals once three stale ones were written again. `scripts/break-builds` missed three of 31 flaws. The checker was sound: those flaws no longer changed what a peer did.

- `lapses-late` and `lapses-early` bend the timer of a running peer, but the scenario's only castaway is restarted, and such a peer now goes by its wall clock. The scenario has gained a player that is not restarted, and two new flaws bend the wall clock's rule.
- `commits-on-an-old-yes` was hidden, most likely since a commit now waits for the scenario's far mirror, and a fresh stamp comes meanwhile. It now meets a scenario with no mirror.

Each of the five is caught in three launches of three. With that, both scripts pass whole: all 33 flaws and all 40 removals are caught.
