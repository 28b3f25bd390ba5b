# An origin's yes beats a withdrawal on the web

Found as B58. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which reproduced it on real processes.

**How it showed.** `withdraw` could not reach the origin, and its file was uploaded beside the player's manifest. The player installed the release 23 s later.

**Cause.** The web was asked only when no origin had said yes.

**Fix.** The question before a commit reads every place.

**Test.** `a_withdrawal_that_only_the_web_has_beats_an_origins_yes`.

**Cost.** Two small requests to each place for each commit. A place that fails delays the commit by 3 s, and a silent one by 10 s.
