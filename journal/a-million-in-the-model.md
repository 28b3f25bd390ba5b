# The pace and a million players, in the flow model

**The problem.** The bill of a full launch can only be modelled, and the model knew neither the pace nor a cap on uploads. It now calls the protocol's own schedule, so the two cannot drift apart.
[Capacity](../docs/guide/capacity.md) has the results. Each is one seed.

| `full50` with 5 Tbit/s and a deadline of two hours | the studio sends | players that miss it |
| --- | --- | --- |
| a player that has never filled its downlink takes it for boundless, as the model had it | 3.00 PB | 54 of 4,750, all on slow lines |
| it counts only on the best rate that it has seen, as the product does | 2.98 PB | none; the last has 15 s to spare |
| the same, and its solo wait is scaled by its urgency too | 2.99 PB | none; 22 s |

We found the first row's difference from the product only by looking for the cause of its miss. The third row was our first guess at that cause. It gains nothing, so the product is unchanged.
With the sharing rules that landed next, and origins' lines scaled too, that launch needs 3.05 PB and has no margin. With 8 Tbit/s it needs 3.25 and has five minutes, which is the row to plan on.

**Paced players finish early.** The schedule leaves time to hash the patch at 100 MB/s, which is 24 minutes for 150 GB, and the model's disks read ten times as fast.

**The slowest lines of the cold launch miss their aim,** and we have not traced it. They are alone with the attackers for their last fourteen hours, so junk on their downlinks is a likely cause.

**Not done.** The model has not been compared with the new real runs, whose tails come from costs that it leaves out. It has one site for these launches, since it does not prefer near neighbours.
The hotfix is a launch of its own, and does not share lines with the release that it mends.
