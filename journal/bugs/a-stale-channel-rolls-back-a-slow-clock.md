# A slow clock lets a stale channel take a game back

Found as new. Severity S1. Mended.

**Found by.** An independent test of the known bugs.

**How it showed.** A player whose clock was an hour behind installed 2.0 by `next.channel`. The live channel from before the launch then took it back to 1.9, with exit 0.

**Cause.** The install noted its own time, and every copy that was signed in that hour looked later.

**Fix.** One function of signed facts, `Facts::step_back`, now judges every step. An install notes no time at all.

**Test.** `neither_a_renewal_nor_lost_notes_let_another_channel_take_a_game_back`. There too the offered copy is signed after the time of the install.

**Cost.** The same as for [a renewal](a-stale-channel-rolls-back-after-a-renewal.md).
