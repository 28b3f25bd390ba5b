# A resting launcher's state missed lost files, missing parts and a withdrawal

Found as new. Severity S1. Mended.

**Found by.** The independent test of the clients.

**How it showed.** An open launcher called a game playable whose files had been deleted. After a restart, one with parts still to come was shown as complete, and a withdrawn one as current.

**Cause.** It looked at the game only when the updater's own folder changed, and read neither the parts nor the install's ledger.

**Fix.** It looks at the files every 10 s, or less often so as to take 0.5% of the time, and never during play. The state has the other two.

**Test.** `a_launcher_that_opens_knows_of_a_withdrawal_and_notices_a_lost_file` and `a_game_whose_parts_are_still_to_come_is_not_shown_as_complete`.

**Cost.** Those looks.
