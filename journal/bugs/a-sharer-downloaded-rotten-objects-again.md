# An open launcher downloaded its rotten spare objects again, unasked

Found as new. Severity S3. Mended.

**Found by.** The independent test of the clients.

**How it showed.** A launcher whose `update()` was never called fetched each kept object that had rotted.

**Cause.** It gave its peer every object that lay under its name, and a peer repairs what fails its hash.

**Fix.** It hashes the objects itself once the release is confirmed, deletes the rotten ones, and gives its peer the rest. One that rots while it is being served is still repaired.

**Test.** `a_kept_object_that_has_rotted_is_deleted_and_not_downloaded_again`.

**Cost.** What is kept is hashed twice whenever sharing begins. By default that is a tenth of the game.
