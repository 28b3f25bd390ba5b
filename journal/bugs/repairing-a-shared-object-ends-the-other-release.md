# Repairing a shared object ends the other release

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** The base's peer repaired an object in folders that had come by `tar`, and the live hotfix ended.

**Cause.** With times in whole seconds a fingerprint includes the change time, which the loss of a hard link moves.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint.

**Test.** `a_running_server_takes_no_change_in_a_shared_folder_for_an_edit`.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
