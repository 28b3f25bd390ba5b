# A release that does not fit blocks the live one

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** Servers copied a release that was too large until their disks were full. They could then neither keep a withdrawal nor serve a small hotfix.

**Cause.** Nothing weighed a release before it was fetched.

**Fix.** A following server begins a release only if what it lacks fits, beside what the others that it has begun still lack, with 256 KiB to spare. Otherwise it reports `ended`, and tries again.

**Test.** `a_release_that_does_not_fit_leaves_room_for_a_hotfix`.

**Cost.** None.
