# A stale channel takes back what another channel has installed

Found as new. Severity S1. Mended.

**Found by.** An independent attack on pre-loads.

**How it showed.** A player installed 2.0 by `next.channel` at the unlock. A cache then gave it `live.channel` as it was before the launch, and `update` went back to 1.9 and exited with 0.

**Cause.** An install keeps a serial for each channel, and lets a player change channels either way. It sees the same bytes here as a player does who leaves a beta.

**Fix.** An install notes by which channel its release came, and when. Another channel may take it back only with a copy that is shown to be later: one that was signed or renewed after the install, or that lists
the installed release under a higher serial. Otherwise the launcher says that the change is meant, with `--allow-older`.

A first design compared release numbers alone. It missed that a pre-load is made before the old game's last hotfixes, so the stale copy may name a higher number. Any step away from a release that was sealed therefore counts as a step back.
Comparing the two channels' serials fails for the same reason.

**Test.** `a_stale_live_channel_does_not_undo_what_the_preloads_channel_has_installed` and `nor_does_one_that_names_a_hotfix_made_after_the_preload`.

**Cost.** A tester who leaves a beta before the live channel's next renewal needs `--allow-older`. The time of the install is by the player's clock, so one that is an hour behind takes a copy that was renewed in the hour before.
