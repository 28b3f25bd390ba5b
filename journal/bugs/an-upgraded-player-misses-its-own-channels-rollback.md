# An upgraded player misses its own channel's rollback

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** The program of fea3be8c installed one release by a channel, and fetched the next. After the upgrade, a rollback on that channel was refused unless an origin followed it.

**Cause.** Format 1 of the install's note has only a channel's latest copy, so nothing showed by which channel the game had come.

**Fix.** Such a copy counts as the game's home if it lists the installed release and has had a later one, and the game has no other home. It is kept for as long as that release is installed.

**Test.** `a_rollback_reaches_a_stored_install_by_its_own_channel`.

**Cost.** None.
