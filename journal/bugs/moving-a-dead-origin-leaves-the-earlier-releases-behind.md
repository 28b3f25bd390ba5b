# Moving a dead origin leaves the earlier releases behind

Found as new. Severity S2. Mended.

**Found by.** An independent test of the publisher's commands.

**How it showed.** `amend CHANNEL --move-origin --origins-down` moved a dead origin for the live release alone, so updates failed after a rollback.

**Cause.** `amend` stops at the failure to tell anyone of the first amendment, and then advises a form that skips the others.

**Fix.** Once the live release's amendment has passed its checks, every other served release is amended, whoever could be told. The advice is to run the same command again. The origin is found by its key, so also in a release to which it was added. A release from before a handover is signed with the old key, [if that is found](a-retired-key-still-speaks-for-its-releases.md), and is otherwise named in an error. One that cannot be read is named in a warning.

**Test.** `a_dead_origin_is_moved_for_the_earlier_releases_too` and `an_origin_is_moved_for_the_releases_from_before_a_handover`.

**Cost.** A dead origin is waited for once for each release, which takes about 23 s each.
