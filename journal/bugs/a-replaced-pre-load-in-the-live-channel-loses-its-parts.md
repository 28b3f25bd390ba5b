# A sealed replacement in another channel forgets a pre-load's parts

Found as new. Severity S2. Open.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player pre-loaded by `next.channel` with `--parts en,hd`. The studio withdrew that release and sealed another, which the player took by `live.channel`. The game lacked `hd`, and the first download stayed.

**Cause.** A sealed release of another channel replaces a pre-load only if it builds on it. The install does not hear of the withdrawal, so the replacement looks like a sealed event of the old game. To let any sealed release replace it [deleted installed parts](a-sealed-hotfix-deletes-the-pre-load-and-a-part.md).

**Still open.** If a pre-load's sealed replacement shares few of its objects and comes by another channel, the pre-load's `--parts` are forgotten, and its download stays for 30 days. Name the parts again, or fetch the replacement by the pre-load's channel. The expected failure is `a_sealed_replacement_takes_over_from_another_channels_preload`.
