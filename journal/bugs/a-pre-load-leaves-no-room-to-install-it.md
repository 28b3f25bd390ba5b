# A pre-load left no room to install it

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs.

**How it showed.** A sealed game of 100 MiB was fetched to a disk with 150 free. From the unlock on, every run ended with 8.

**Cause.** Only objects that were still to come could be freed as they were applied.

**Fix.** On a short disk the update first applies the objects that are there, one by one, syncs what each has made, and deletes it.

**Test.** `a_preload_is_installed_on_a_disk_that_cannot_hold_it_twice`.

**Cost.** That runs on one thread, with a sync for each object.
