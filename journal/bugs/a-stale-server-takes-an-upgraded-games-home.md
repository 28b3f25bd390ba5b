# After the upgrade, one look at a stale server makes a game refuse its own channel

Found as new. Severity S3. Open.

**Found by.** An independent test of the operator's tools.

**Promises.** H2, X17.

**How it showed.** fea3be8c had installed a release that was then rolled back. The first update after the upgrade went to a second URL, which still had the old channel. The next, by the game's own channel, exited with 3.

**Cause.** The earlier note had no place for that copy, and got the second URL's. An earlier program's channel has no id either, so nothing tied it to its own.

**What was tried.** Leaving such a copy without a place. Every channel of its name then counted as the game's own, and one took it back with exit 0. The install cannot tell which of two URLs it came by, so that was undone. `no_namesake_takes_back_a_game_of_the_first_format` guards it.

**Still open.** If a game's first update after the upgrade from fea3be8c goes to a stale second web server, and its own channel no longer lists its release, that channel needs `--allow-older` once.
The expected failure is `a_look_at_a_stale_server_leaves_a_game_of_the_first_format_its_channel`.
