# A hotfix strands an earlier run's proof

Found as new. Severity S3. Open.

**Found by.** An independent test of the fixes to expulsion.

**Promises.** 4a.

**How it showed.** An update convicted a polluter while the origin was down. By its next run a hotfix was live, and the origin, which still served both releases, never got the proof.
The same test saw that a run with no `--ticket` hands over nothing either, and warns that it needs one.

**Cause.** `testify` knows only the manifest of the release that has just been saved, and a witness needs that of its proof.

**Fix.** None has been tried. The install would have to keep the manifest of each release that it holds a proof for, and run a witness for each.

**Still open.** A proof that an update could not hand over stays on the player's disk once the game has moved to another release, so the polluter is expelled only if another player convicts it.
The expected failure is `an_update_to_a_hotfix_hands_over_the_last_releases_proof`.
