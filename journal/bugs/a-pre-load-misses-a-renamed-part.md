# A pre-load left out a part that its release renames

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** The sealed release called `hd` by another name. The pre-load said `fetched`, and the part's changes were downloaded at the unlock.

**Cause.** A renamed part is found by its paths, which a sealed release hides.

**Fix.** If a chosen name is missing, the pre-load also fetches each part whose name is new to the install.

**Test.** `a_preload_has_a_part_that_its_release_renames`.

**Cost.** Such a pre-load may fetch a new part that the game will not get.
