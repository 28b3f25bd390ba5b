# A user's file named `room` in a state folder is destroyed

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to the transport and to expulsion.

**How it showed.** A file of that name in the `--state` folder was emptied without a word. No release had this bug.

**Cause.** [The room for culprits](a-suspension-is-forgotten-if-the-disk-was-full.md) was reserved under that plain name, which a launcher that shares the folder may already use.

**Fix.** The file is called `patchswarm-reserve`.

**Test.** `a_users_file_in_the_state_folder_is_not_taken_for_reserved_room`.

**Cost.** None.
