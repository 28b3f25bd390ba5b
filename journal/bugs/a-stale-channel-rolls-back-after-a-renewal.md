# A renewal lets a stale channel take a game back

Found as new. Severity S1. Mended.

**Found by.** An independent test of the known bugs.

**How it showed.** A player had 1.2 from the beta channel. A cache gave it a live channel that still named 1.1, and had been renewed since the install. `update` went back to 1.1, and exited with 0.

**Cause.** The time of a renewal counted as proof that the copy knew of the install.

**Fix.** One function of signed facts, `Facts::step_back`, now judges every step. It reads no renewal of the offered channel. The note `arrivals` is gone: the note `channels` keeps the copy that named the installed release, and earlier programs wrote that too.

**Test.** `neither_a_renewal_nor_lost_notes_let_another_channel_take_a_game_back`.

**Cost.** Leaving a beta always needs `--allow-older`. An update writes the note once for each renewal, unless the disk is full.
