# A folder at an object's name ended its server

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core.

**How it showed.** The server fetched the object, and then exited with 1.

**Cause.** No file can be renamed over a folder.

**Fix.** The folder is set aside first, with all that it holds.

**Test.** `a_folder_at_an_objects_name_is_set_aside`, which was seen to fail without the fix.

**Cost.** None.
