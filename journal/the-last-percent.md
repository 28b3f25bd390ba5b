# The last percent of the random launches

> **Partly replaced.** Its fixes to the spreading of evidence gave way to [One log of culprits](one-log-of-culprits.md), and those to dialling to [One loop that dials](one-dial-loop.md).

## The problem

After [the work on evidence](getting-evidence-through.md), 86 of 10,000 random launches still expelled late or left a proof unfetched. We timed each miss's steps
(link, failed check, proof, origin, last peer), and traced about fifty. [Promise 5's misses](everyone-finishes.md) were traced [apart](noticing-a-wrong-clock.md).

Trials below count the failures on a *hard set*: some 130 seeds that had failed once, each run two or three times with other random streams.
It shows gains and hides losses, and a difference under about 10 is noise. Signatures were faked for speed.

## Plain faults

The large misses were mostly these, and each has a test but the last two.

| what happened | seed | change |
| --- | --- | --- |
| A call through a relay wiped the caller's direct address from our book. When the relay died, we could not dial it | 9043, 8588 | The address is kept |
| An origin that had mended its rot still made no page, since it took the failed job to be under way | 290, 4063 | It makes them again. It also keeps three keys ahead, so rot is seen while pages remain |
| Once each parent had been late, pages were asked of siblings, who asked us in turn | 21277 | Two requests in three go to someone nearer |
| A restarted origin had no key for a whole interval, of the two allowed | 373 | It discloses one at once. No stamp covers it, so it passes nothing |
| Colluders relayed stamps, so nobody dialled an origin that came late, for 31 s | 20691 | A peer that no origin answers keeps dialling |
| A newcomer was told `Full` before it knew that it was cut off, and waited two intervals to ask again | 3042 | It asks again soon |

## Would smaller messages do it?

Before building a compact suspect, we shrank each kind of message on the simulated wire (ed5072c, `Y=`), to see the most that any format could gain.

| on the wire | failures |
| --- | --- |
| as it is | 68 |
| suspects of 1.7 KB, sent four times as widely | 47 |
| proofs of 200 bytes | 56 |
| stamps and pages of 60 bytes | 62 |
| lists, notices and statuses of 20 bytes | 68 |
| all of those | 26 |
| handshakes of 300 bytes (a later build, and two runs of each) | 96, from 143 |

**So no one cost is the cause.** A real compact suspect needs two more trips, and relays could not check it, so it would gain well under that third. We did not build it then, [and were wrong](a-sketch-and-one-chunk.md).
An origin could also suspend on a signed header alone, in one trip. But if the witness then died there would be no proof, and the suspension would lapse.
We took a real handshake for 10 KB, mostly iroh's path probes and spare connection ids. It was more, and [has since been cut](opening-a-link.md).

## What we tried

| change (ed5072c, `X=`) | failures | kept |
| --- | --- | --- |
| none | 232 | |
| suspects never go to the accused, and to followers last | 225 | yes |
| more frequent dials to origins and given contacts | 234 | no |
| both, and every block tried at once under the last public key | 205 | far from origins only; see below |
| and at most two unacknowledged suspects a link | 199 | yes; one, to an origin |
| and twice the dials | 217 | no |

These were local edits, with no commit: proofs on the control lane (137 from 143, and 146 from 158), which we left since they would delay stamps;
pages there (134 from 143); waiting longer for a proof that a good neighbour owes (145 from 143); holding followers' proofs while one goes up
(153 from 158); and staggering the victims (162 from 158).

## Two gains that did harm

**The early check sped up the attackers.** A failure needs no secret key, so plain corruption can be caught on arrival. But the wait for a key is all that slows a
`rejoin` attacker. In `kestrel-200` with four of them, identities went from 379 to 1,313, and the simulated score from 1.43 to 1.56. Now only a peer that no origin answers checks early.

**Holding an address against its new keys broke promise 4.** In dbdbd24, callers from an address whose culprits kept coming back were sent on for 4 to 32 intervals.

| simulated score with `rejoin`, seeds 1 and 2 | with it | attackers change address |
| --- | --- | --- |
| `launch-100` | 1.16, 1.18 | 1.21, 1.21 |
| `kestrel-200` | 1.37, 1.37 | 1.40, 1.39 |

It also saved five random launches in which a player never finishes. But no scenario gives two peers one address. [An independent check](an-independent-check.md) did, and an honest player
who arrived beside two such attackers had no honest neighbour for 10 to 30 intervals. So we removed it (f99e290), and those five launches failed again.

Now such callers are let in and served, but asked for no block, and what they push unasked is dropped. That bends rule 7: judging such a block is what
lets the attacker make us pay for a proof. All five launches finish again. An attacker with fresh addresses gets the second column, and those five launches back.

With that version `kestrel-200` broke 4a on both seeds. The cause was [the size of a suspect](a-sketch-and-one-chunk.md), and the rule itself [has since been replaced](returning-keys.md).

## The checker asked for one impossible thing

It counted a path through a peer behind a NAT, with no contacts, to peers that never reach an origin. Nobody can call the first, and it has no address to call.
[That step now counts](../lab/checker/README.md#how-each-promise-is-read) only once somebody could have introduced them. An independent review agreed, and found that our first version excused too much:
an attacker that has not turned could have made the introduction. Of 300 fresh launches the rule was in force in 26, and changed one verdict.
**About a sixth of the old failures went this way, and not by any change to the protocol.**
