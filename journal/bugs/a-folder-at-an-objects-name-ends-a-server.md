# A folder at an object's name ended its server

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core.

**How it showed.** The server fetched the object, and then exited with 1.

**Cause.** No file can be renamed over a folder.

**Fix.** The folder is set aside first, with all that it holds. A following server does that before it copies, which an independent test had found missing.

**Test.** `a_folder_at_an_objects_name_is_set_aside`, which was seen to fail without the fix, and `a_following_server_sets_aside_a_folder_that_has_an_objects_name`.

**Cost.** None.
