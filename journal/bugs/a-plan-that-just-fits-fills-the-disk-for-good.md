# A plan that just fitted filled the disk for good

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs.

**How it showed.** A game of 151 MiB was installed on 200 MiB but not on 305. The disk ran full, and every later run ended with 8.

**Cause.** The plan left out the peer's labels and the folders of the objects. No run freed the objects that had been applied.

**Fix.** The plan counts them. If the disk is short or full all the same, the objects that are no longer needed are deleted and the update goes on.

**Test.** `a_disk_that_just_holds_the_game_and_its_download_does_not_run_full`.

**Cost.** On the very smallest disks the peer holds two objects in place of four, to leave room for its labels.
