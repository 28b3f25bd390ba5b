# One release's repair ends another

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** Of two seeders that found the same rotten objects in one folder, the slower exited with 5.

**Cause.** It took the other's repair for an edit.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint.

**Test.** `a_running_server_takes_no_change_in_a_shared_folder_for_an_edit`.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
