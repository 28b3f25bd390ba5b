# A seeder keeps the blocks of a dropped release for ever

Found as new. Severity S3. Mended.

**Found by.** An independent check of swarms under faults.

**How it showed.** 13 MB of a release that was rolled back in mid-fetch stayed in the state folder.

**Cause.** Deleting never looked there.

**Fix.** A dropped release's state folder loses all but its statements, culprits and proofs, and goes if it has none.

**Test.** `a_dropped_release_leaves_nothing_in_the_state_folder`.

**Cost.** None.
