# An install undoes a rollback that it has seen

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A player took a rollback that was made in a fresh checkout. Its launcher then turned to a second web server, which was stale and had an origin of its own, and installed the bad release again.

**Cause.** [A fix](an-origin-mixes-up-two-channels-of-one-name.md) gave a channel a new id whenever it was promoted from another folder. So the stale copy passed for another channel, which its origin confirmed.

**Fix.** That part of the fix is undone. A promotion keeps the id, wherever the file lies.

**Test.** `a_game_keeps_a_rollback_that_was_made_in_a_fresh_checkout`.

**Cost.** A second channel that is begun by copying passes for the first again.

**Still open.** If a channel's file is lost and begun anew, an origin that still reads the old file at another URL goes on confirming it. Players of that URL get its release, even those who have taken a rollback by the new file. Upload the new file to every web server.
The expected failure is `a_game_keeps_a_rollback_that_began_its_channel_anew`.
