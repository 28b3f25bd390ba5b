# A stale channel takes back what another channel has installed

Found as new. Severity S1. Open.

**Found by.** An independent attack on pre-loads.

**How it showed.** A player installed 2.0 by `next.channel` at the unlock. A cache then gave it `live.channel` as it was before the launch, and `update` went back to 1.9 and exited with 0.

**Cause.** An install keeps a serial for each channel, and lets a player change channels either way. It sees the same bytes here as a player does who leaves a beta.

**Fix.** None yet. Comparing the serials of two channels would keep every tester on the beta until the next promotion. A launcher would have to say when the player has chosen to change channels.

**Still open.** A player who has installed a release by one channel can be taken back by a stale copy of another, if it has seen no later copy of that one, until the copy expires. Use a pre-load's channel only
with `--fetch-only`, and install by the live one. The expected failure is `a_stale_live_channel_does_not_undo_what_the_preloads_channel_has_installed`.
