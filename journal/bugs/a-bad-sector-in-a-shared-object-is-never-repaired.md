# A bad sector in a shared object is never repaired

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** With one unreadable sector in an object that had two names, an origin exited with 1 at every start.

**Cause.** A file with two names was copied before it was written, and that copy failed at the sector.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint.

**Test.** `a_bad_sector_in_an_object_with_two_names_is_mended`.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
