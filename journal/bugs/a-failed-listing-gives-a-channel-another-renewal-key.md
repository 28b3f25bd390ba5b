# A failed listing of the site gave a new channel another renewal key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the studio's commands, which failed each system call in turn.

**How it showed.** The first promotion of a second channel made a new `renewal.key`, so the daily job could not renew that channel. It also lacked the game's handovers.

**Cause.** `channels_in` left out whatever it could not read.

**Fix.** It fails then, and so does the promotion of a new channel or a handover. A channel that keeps its publisher takes nothing from the others, so a rollback goes on.

**Test.** `a_new_channel_never_gets_another_renewal_key`.

**Cost.** Whoever makes a new channel must be able to read the others in its folder.
