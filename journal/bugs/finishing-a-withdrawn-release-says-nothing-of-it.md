# Finishing a withdrawn release said nothing of the withdrawal

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update was killed in its commit, and its release withdrawn. The next run finished the game and reported only `saved`.

**Cause.** The withdrawal was passed over for a mix, and never looked at again.

**Fix.** The update reports `withdrawn` before `saved`. It still exits with 0, since the game is verified and synced.

**Test.** `a_withdrawal_is_told_of_once_its_half_updated_game_is_finished`.

**Cost.** None.
