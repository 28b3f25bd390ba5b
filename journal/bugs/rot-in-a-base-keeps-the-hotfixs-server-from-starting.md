# Rot in a base keeps the hotfix's server from starting

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** One bit rotted in a base. The server of its hotfix exited with 5 at every start.

**Cause.** The hotfix had no record of its copy yet, so the object that it had linked looked like a wrong file.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint.

**Test.** `a_hotfix_and_its_base_both_start_and_mend_an_object_that_they_share`.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
