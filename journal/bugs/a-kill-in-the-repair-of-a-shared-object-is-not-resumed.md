# A kill in the repair of a shared object is not resumed

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** An origin that was killed while it repaired a linked object exited with 5 at every later start.

**Cause.** The file had got a new number under a claim that named the old one.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint.

**Test.** `a_hotfix_and_its_base_both_start_and_mend_an_object_that_they_share`, which starts from the same state: a rotten object for which no record vouches.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
