# One log of culprits, with proofs fetched when they are needed

This replaces the ways of spreading an expulsion in [Getting evidence through a slow relay](getting-evidence-through.md) and
[Getting the proof out behind its notice](proofs-behind-notices.md). [The protocol](../docs/spec/checking.md#expulsion) has the rules.
All figures are from a machine that was shared with other work.

## The problem

Every peer fetched every proof, at 3 KB each. In `stampede-10k` on real machines that was 5% of all that a player received, and
expulsion took up to 2.75 key intervals. Four rounds of mending had left twelve ways for an expulsion to spread, each with its own
guess at the uplink's speed. The simulated twin `stampede-culprits`, which keeps all 850 culprits, broke the promises 27 times.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| What does an origin sign? | Each batch of names; a hash chain; pages of 128 that are signed again as they fill | Pages. With batches, a newcomer would fetch a signature for each culprit that came alone. With a chain, it could not take different parts from different neighbours. |
| Does every origin list every culprit? | Yes, and a peer reads one log first; or the logs divide the culprits | They divide them. Otherwise four origins cost each player 128 bytes a culprit in the end. In a flood, an origin lists its own share of the keys at once and the rest T/4 later. Four logs of 12,500 culprits came to 12,569 entries. |
| How is the uplink protected? | Pace by an estimate of its speed; or let receivers ask | Receivers ask, and each link owes only a few answers. One `Fetcher` does this for pages and for proofs. |
| What if a neighbour lacks a proof? | It stays silent, and a timer frees the request; or it says so | It says so, and looks for the proof itself. With timers, proofs that nobody has would hold up the rest. |
| Who is sent the whole block? | Whoever seems to lack the generation; or whoever asks, after a sketch | Whoever asks. It costs a round trip, and spares a relay the blocks that it does not need. |
| How does an origin sync 12,500 proofs before it signs? | A sync for each file; or one journal | Files are still written, and a flood is also appended to one journal, which alone is synced. |

Only the chosen options were built. The others were ruled out by the arithmetic above.

## Results

| launch | before | after (`10943ef`) |
| --- | --- | --- |
| `stampede-culprits`, simulated: violations | 27 | 0 (seed 11); 1 in the first build, mended below |
| its slowest expulsion, in key intervals | 7.6 | 1.51 |
| its overhead | 8.2% | 4.9% |
| `mass-conviction`, simulated: 12,500 culprits, five hops, 0.5/3.75 Mbit/s at the foot | | 0.80 intervals on seeds 11 and 12 |
| `slow-witness`, `kestrel-200`, simulated, seeds 11 and 12 | | all hold, in 1.06 to 1.09 intervals |
| stress launches that fail, of 2,000 | 13 (seeds 0 to 1,999) | 21 (seeds from 600,000): 9 of promises 3b and 4, 11 of clocks, 1 of 5a |

`mass-conviction` leaves out the wait for a key, which is at most one interval more, and the simulator's disks sync at once.

Half of the peers in `stampede-culprits` are attackers, who made 70,000 calls that each oblige a player to fetch a proof. That is 185
for each player, so proofs have not left that launch's overhead. We did not measure how much of the 4.9% they are.

`load-origin` ran twice with its state on a disk. On a crowded machine the whole log reached the relays 9 s after the key (median), and on
a calmer one 1.85 s after it. In both runs relays lost their links by the thousand in every early phase, with no goodbye, and in the second only 116 of
the 256 had the whole log. Two short runs with the state in memory lost none. The cause was [a cap that senders took for malformed](two-thousand-links.md#the-origin-that-lost-its-links), and that page has later figures.

## What went wrong on the way

- **Evidence overtook the hello.** The first list of proofs on a new link went on another lane than the hello, and was dropped if it
  arrived first. A few such messages are now kept (`d6a8e93`).
- **A witness left with the only proof,** at the moment that it saved. It now stays for up to 2T (`d6a8e93`).
- **News waited behind tag pages.** We had put all evidence on the evidence lane, where a slow relay serves its links in turn. A proof
  took 1.3 s to go one hop. Short news and a proof on its way up now go on the control lane (`99dd9b9`).
- **Telling everyone at once was a wrong guess.** A player announced its first four proofs of an interval to all neighbours, in case
  its parents colluded. Twenty-eight of them then fetched the proof over the uplink that it had to leave by (removed in `92a4f33`).
- **One block for each signer was too few.** With no holder in reach, a witness may first decode the generation of a block that it had
  thrown away (`10943ef`).

On 600 launches with injectors only, the failures were 11, 12, 7 and 11 after successive ones of these changes. That is within noise, so
the counts do not show that any of them helps. Each is kept because a trace showed the fault that it mends.

## What is left

- **The code is not much smaller.** We aimed at 750 lines from 2,080, and it has about 1,950. The twelve mechanisms are down to three (the
  log, unlisted proofs, wanted proofs), but suspensions that survive restarts and requests that pass from neighbour to neighbour are new.
- The stress launches that we traced and that still fail are of three kinds. A new peer that is the only bridge to the origins has its
  downlink filled by blocks, and opens its other links late. A witness has many accusations at once, and most of its neighbours are
  colluders who claim every generation. Or an origin with about 1 Mbit/s is asked for more proofs than it can send.
