# A hotfix strands an earlier run's proof

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to expulsion.

**How it showed.** An update convicted a polluter while the origin was down. By its next run a hotfix was live, and the origin, which still served both releases, never got the proof.
The same test saw that a run with no `--ticket` hands over nothing either, and warns that it needs one.

**Cause.** `testify` knows only the manifest of the release that has just been saved, and a witness needs that of its proof.

**Fix.** A proof now [holds in all of a game's releases](../../docs/spec/games.md#expiry-and-amnesty), and is named for the game. So the witness of any release hands it over.

**Test.** `an_update_to_a_hotfix_hands_over_the_last_releases_proof`, which was an expected failure.

**Cost.** A proof carries its object's hash and lengths.
