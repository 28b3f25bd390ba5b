# A game that root had installed could not be updated by its player

Found as new. Severity S3. Mended.

**Found by.** The independent test of Windows.

**How it showed.** From the first hotfix on, the player's `update` exited with 1.

**Cause.** Only its maker may read an install's key.

**Fix.** Another user gets a key of its own, as a copy does. The first is kept beside it.

**Test.** `another_user_of_a_game_gets_a_key_of_its_own`.

**Cost.** None.
