# A sealed replacement in another channel forgets a pre-load's parts

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**Promises.** P5.

**How it showed.** A player pre-loaded by `next.channel` with `--parts en,hd`. The studio withdrew that release and sealed another, which the player took by `live.channel`. The game lacked `hd`, and the first download stayed.

**Cause.** A sealed release of another channel replaces a pre-load only if it builds on it. The install does not hear of the withdrawal, so the replacement looks like a sealed event of the old game. To let any sealed release replace it [deleted installed parts](a-sealed-hotfix-deletes-the-pre-load-and-a-part.md).

**First fix.** The install reads the pre-load's own channel, in the folder of the one that it was given. The pre-load is replaced if that channel names the new release. So it is if it is withdrawn, and its parts take none from the game. A channel that lies elsewhere counts as unrelated, since an install keeps no URL.

**Its cost.** An update to a sealed release reads one more channel while another channel's pre-load is kept. It waits 2 s each time, since a silent one held up the launch in an independent test.

**Fix.** The install reads the pre-load's channel and its withdrawal in [the ledger](../an-install-follows-the-ledger.md), wherever that channel's file lies. It fetches nothing for that, and waits for nobody.

**Test.** `a_sealed_replacement_takes_over_from_another_channels_preload` and `so_it_does_from_a_channel_in_another_folder`.

**Cost.** None.
