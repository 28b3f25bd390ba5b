# A stale channel takes back what another channel has installed

Found as new. Severity S1. Mended.

**Found by.** An independent attack on pre-loads.

**How it showed.** A player installed 2.0 by `next.channel` at the unlock. A cache then gave it `live.channel` as it was before the launch, and `update` went back to 1.9 and exited with 0.

**Cause.** An install keeps a serial for each channel, and lets a player change channels either way. It sees the same bytes here as a player does who leaves a beta.

**Fix.** Another channel replaces the game only where signed facts show that this is meant. Otherwise the launcher says so, with `--allow-older`.

The first fix compared the copy's renewal with the time of the install, and this page called that mended. It was not: a game still went back [after a renewal](a-stale-channel-rolls-back-after-a-renewal.md),
[with a slow clock](a-stale-channel-rolls-back-a-slow-clock.md), [to a later hotfix](a-stale-channel-rolls-back-to-a-later-hotfix.md), [between two promotions](a-copy-from-between-two-promotions-rolls-back.md),
and whenever its note was missing. Those are mended. [A game that came by a manifest](a-stale-channel-takes-back-what-a-manifest-installed.md) is still exposed.

A first design compared release numbers alone. It missed that a pre-load is made before the old game's last hotfixes, so the stale copy may name a higher number. Any step away from a release that was sealed therefore counts as a step back.
Comparing the two channels' serials fails for the same reason.

**Test.** `a_stale_live_channel_does_not_undo_what_the_preloads_channel_has_installed` and `nor_does_one_that_names_a_hotfix_made_after_the_preload`.

**Cost.** A tester who leaves a beta needs `--allow-older`.
