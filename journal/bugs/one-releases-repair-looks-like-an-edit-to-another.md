# One release's repair looks like an edit to another

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** Two seeders served two releases from one folder. After one had repaired a shared object, the other exited with 5 at its own next rot.

**Cause.** One fingerprint covered all of a release's objects, and the shared record vouched for one patch.

**Fix.** In a folder of objects any mismatch is rot. The server copies the old bytes aside and renames a verified file into place, with no claim and no fingerprint.

**Test.** `a_running_server_takes_no_change_in_a_shared_folder_for_an_edit`.

**Cost.** An object that somebody has changed on purpose is replaced too, and its bytes go to `objects.set-aside`. A repair needs leave to write in the object's folder.
