# Hotfixes in the lab

[The swarm outlives a release](the-swarm-outlives-a-release.md). This page says how the lab runs and judges that, and what a hotfix in mid-launch costs.

## The options

**How the test bed publishes.** It could sign manifests itself and hand them to peers, which is quick and exact in time. It runs `push`, `promote` and `rollback` against nginx instead, with servers that `--follow` and players that
`update`, since the old stall lay in just those parts. A push takes 3 s, so the checker goes by when the channel's file changed, and not by the plan.

**How the checker names an object.** Records could carry each object's hash, at 64 more bytes a block. They keep the node's own numbers, and say which releases it came to hold. The checker
rebuilds the catalogue from that, and renumbers each record before any rule sees it. So the rules of promises 1 to 6 did not change, and a launch with one release costs what it did.

**The random family** adds hotfixes to a stress launch from a stream of its own, so the other families' draws stay.

## Real processes

`hotfix-30` ran on loopback with seeds 1 to 3, on three cores of a busy machine. The hotfix came out at about 39 s, in a launch of 110. "Before" is `f5d789a9`, and "after" is `8c62e2dc`.
The later runs went two at a time, and the machine's load was twice as high.

| hotfix | | typical wait, s | slowest 1%, s | studio's MB | worst second, over the rate before | new links in 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| none | before | 68.9, 68.6, 68.8 | 94.7, 93.5, 92.2 | 1,406, 1,407, 1,384 | 88, 89, 88% | |
| 0.1% | before | 76.4, 75.0, 78.0 | 106.0, 108.7, 105.6 | lost, 1,464, 1,446 | 0, 0, 0% | 600, 628, 562 |
| 5% | before | 80.8, 80.5, 81.4 | 114.1, 112.9, 107.2 | 1,545, 1,534, 1,550 | 5, 3, 0% | 619, 591, 611 |
| none | after | 77.9, 71.8, 72.9 | 95.6, 95.2, 94.3 | 1,574, 1,475, 1,488 | 66, 57, 82% | |
| 0.1% | after | 77.2, 68.6, 70.6 | 96.1, 94.5, 95.7 | 1,580, 1,460, 1,466 | 68, 60, 61% | 72, 70, 53 |
| 5% | after | 69.7, 72.6, 67.6 | 99.9, 99.1, 98.0 | 1,544, 1,564, 1,458 | 65, 91, 87% | 105, 58, 84 |

No run broke a promise, and no player asked for a ticket.

**These runs do not show that deliveries stay above 80%.** With or without a hotfix, the later ones dip once in each key interval, and have longer typical waits and larger bills with none.
We have not told the machine's load from the changes between the two builds. About 200 MB of each bill came from the mirror, also with no hotfix, and that is untraced too.

## Where the time goes

This is `kestrel-20th`, simulated once with seed 1, just before `1cd18359`. The hotfix came at 110 s. The launch with none is the scenario as it stands, with no channel.

| | none | 0.1% | 5% |
| --- | --- | --- | --- |
| a wait: typical; slowest 1% | 217.7; 231.5 | 219.6; 232.1 | 233.7; 243.1 |
| last save | 320.0 | 320.0 | 331.5 |
| the first 90%'s wait: receiving at the line's rate | 81.8 | 82.2 | 85.9 |
| waiting for senders, and headers | 131.9 | 133.4 | 143.1 |
| crashed; joining; saving | 1.3; 0.7; 0.2 | 1.3; 0.7; 0.2 | 1.4; 0.7; 0.2 |
| uplinks filled until 90% had saved: players; servers | 90.2%; 87.5% | 90.6%; 88.6% | 90.6%; 88.8% |
| the studio's bill | 53.0% | 53.3% | 55.7% |
| worst second, over the rate before | | 88% | 84% |

Uplinks stay as full as with no hotfix. So one of 5% costs its own bytes, which the slowest players and the studio pay in proportion. The typical wait grows by 7%.

## Players that have finished

In `kestrel-20th-stay`, simulated likewise, 29 of 61 players had saved at 242 s, and 34 at 250. The target is 1.15 times the hotfix's time on the player's line, and two key intervals.

| hotfix | the last of them had it after | over the target | they then served of the first release | slowest 1% of all; bill |
| --- | --- | --- | --- | --- |
| none | | | | 233.3 s; 51.2% |
| 0.1% at 242 s | 4.9 s | 0.48 | 3,247 MB | 231.9 s; 52.0% |
| 1% at 242 s | 9.9 s | 0.94 | 2,711 MB | 233.7 s; 52.3% |
| 5% at 250 s | 27.7 s | **2.23** | 1,604 MB | 251.4 s; 54.4% |

**A large hotfix misses the target.** Its 100 MB begin at two origins of 50 Mbit/s, which need 8 s to send it once, and the other uplinks are still full of the launch. [Real processes](following-a-channel.md) miss it likewise.
Deliveries fall to 40% some 25 s after the small ones, as the other fast players finish.

## Random launches

The goal was 2,000 fresh launches. We had processor time for **1,139**, from seeds 66001000, 66002000 and 67000000, on builds from around `1cd18359`. Three of the four batches were stopped early, which favours short launches.
None passed on a bad block, installed a wrong release, expelled an honest peer or left a player without its release. Thirteen broke another promise:

| launches | promise | cause | such as |
| --- | --- | --- | --- |
| 10 | 4a, 4c, 5e | An expulsion or a verdict on a clock was late. These are untraced. Some earlier ones [had no common release](bugs/peers-with-no-common-release-stay-apart.md). | 66001275, 67000437 |
| 2 | 3e | An origin whose keeper was unsure after a restart turned honest tickets away. | 67000111 |
| 1 | 8a | A simulated player asked twice before it changed its game, seemingly by a timer from its earlier release. The simulator now drops that timer. | 66002046 |

That is 1.1%, where the stress family's last sweep had 0.2%.

Each new rule but 9e has a deliberate flaw in `scripts/flaws/flaws.toml`, and so has forgiving culprits at a promotion. `scripts/break-builds` caught all five. Only a hand-written record breaks 9e.

## What the checker allows

- Either release of a rollout will do for a player. The share is tested elsewhere.
- A culprit's block of an object that no server carries any more needs no proof, since nobody has tags for it. The report counts these as `not_served`.
- A peer that starts with a stale release is linked to nobody for up to `6T` and 5 s. Later on [it is late](bugs/peers-with-no-common-release-stay-apart.md), and that counts.
- On real processes it sees a beta leak only as blocks. The simulator sees every message.

## What we had wrong

- The first 120 random launches found that an origin turned a player away for good if their only common release was withdrawn. Five of them did.
- A real rollback gives players a third manifest, the delta back. The simulator has none, and the checker first took it for a stranger's release.
