# For a half updated game, `status` named other parts than `update` then gave

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** An update with fewer parts was killed in its commit, and the studio rolled back. `status` said that `hd` would stay, and the update deleted it.

**Cause.** An update first finishes the mix, whose choice of parts then becomes the game's. `status` read the choice as it was before that.

**Fix.** It reads the choice as the finished mix would leave it. A game counts as mixed there too if the killed run had only taken files out.

**Test.** `status_names_the_parts_that_a_mix_will_have_once_it_is_finished`.

**Cost.** `status` hashes a half updated game once more if a choice is pending.
