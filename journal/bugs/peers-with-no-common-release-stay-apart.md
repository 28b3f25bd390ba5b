# Peers that hold no release in common cannot link, so news between them is late

Found as new. Severity S2. Open.

**Family.** Late expulsions after an outage.

**Found by.** A developer, in the random launches with hotfixes.

**Promises.** 4a, 4c, 5e.

**How it showed.** In `sim --random 1 --seed 8 --hotfixes` at `8c62e2dc`, a player that no origin could reach held only a hotfix that had been withdrawn. The one peer that joined it to the rest
held a later release. It learned of a culprit after two key intervals, when it had read its channel. In seed 66000164, players with wrong clocks and no way to the web went unrefused for 19 s.

**Cause.** A link names objects by their place in a release that both ends hold, and [there is none without one](../the-swarm-outlives-a-release.md). Stamps and proofs travel only over links.
A player starts with one release, so a newcomer and a peer that has missed a promotion may have none in common.

**What it costs.** Time only, and only where no origin is in reach, since an origin's refusal brings the ledger. The checker excuses the first seconds of a peer that has just started, and no more.
Of the 64 launches in the family's test only seed 63 is late, as it was at 8d381e4a, and its cause is not traced. It is the expected failure `so_do_the_late_ones`, in `lab/sim/tests/hotfixes.rs`, and no other launch may be late.

**Still open.** Such peers trade no stamps or proofs until one of them has read its channel.
