# With no origin in reach, an update never installs

Found as B107. Severity S2. No fix is possible.

**Family.** Updates that stop or wait.

**Found by.** An independent review of the known bugs.

**Promises.** 5a, 5c.

**How it showed.** Honest seeders gave a player the whole update, but it reached no origin. The game stayed as it was, though the brief's fifth promise has such a player finish.

**Cause.** The player cannot tell a release that stands from one that was withdrawn beyond the cut, since it receives the same bytes in both cases. So it must wait in both, or install a withdrawn release.

**Still open.** A player that reaches no origin finishes its download, but `update` does not install it, unless the studio lets the web confirm releases or the launcher gives `--unconfirmed`. The expected failure is `a_game_is_updated_by_a_seeder_alone`.
