# After a kill on a short disk, part of a pre-load is fetched again

Found as new. Severity S2. Open.

**Found by.** An independent test of installs and pre-loads.

**Promises.** P3.

**How it showed.** With 0.8 MB free, the update at the unlock copied a pak, and deleted each object once it was applied. It was killed. The next run rewrote that pak in place, and downloaded 1.2 MB again.

**Cause.** Not traced. By the two plans, `fit_beside` chooses anew what to rewrite in place, and so gives up a staged copy that stood in for deleted objects.

**Still open.** If an update is killed on a disk that barely fits it, the next run may download part of a pre-load again.

**Test.** None yet. A unit test that killed such an update on 19 sizes of disk did not show it.
Nor did another, with three shapes of game on disks from the least upwards. So a fix that spared staged copies could not be shown to help, and was left out.
