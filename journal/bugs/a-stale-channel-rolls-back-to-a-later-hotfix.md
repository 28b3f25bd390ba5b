# A stale channel takes a game back to the old game's last hotfix

Found as new. Severity S1. Mended.

**Found by.** An independent test of the known bugs.

**How it showed.** 1.9.1 was made after 2.0. A player with 2.0 from another channel read a stale live channel, and got 1.9.1 with exit 0.

**Cause.** A higher number counted as a step forward, unless the installed release had been sealed.

**Fix.** One function of signed facts, `Facts::step_back`, now judges every step. Another channel must list the installed release, name a release that was sealed or has a delta from it, or have been promoted after the game's own copy expired.

**Test.** `another_channels_release_is_taken_only_if_it_ranks_higher`.

**Cost.** Joining a beta that has no delta from the installed game needs `--allow-older`, which the manual already asked for at each change of channel.
