# An install undoes a rollback that it has seen

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A player took a rollback that was made in a fresh checkout. Its launcher then turned to a second web server, which was stale and had an origin of its own, and installed the bad release again.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. So the stale copy passed for another channel, which its origin confirmed.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies.

A channel whose file was lost does get a new id. So no copy replaces a game that a channel of its name has had live under a higher serial, unless that game is withdrawn.

**Test.** `a_game_keeps_a_rollback_that_was_made_in_a_fresh_checkout` and `a_game_keeps_a_rollback_that_began_its_channel_anew`.

**Cost.** A player who changes to another site's channel of the same name needs `--allow-older`, if that was promoted earlier.
