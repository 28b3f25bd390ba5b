# Any admission key lets an empty origin say yes

Found as new. Severity S1. Mended.

**Found by.** An independent test of the publisher's commands.

**How it showed.** An origin on a new disk confirmed a withdrawn release, since some `admission.key` lay beside its key.

**Cause.** `catch_up_or_wait` takes that file to show that the folder is the `--out` of this release.

**Fix.** A folder stands for a vouch only if it has `publisher.key`, which no server is given, and this very release in `public/`. It may be the folder of the origin's key, or of its manifest.

**Test.** `no_folder_stands_for_a_vouch_but_the_one_that_release_wrote_for_that_release`.

**Cost.** An origin that runs from an `--out` with no `publisher.key` needs a vouch, as one on any other machine does.

Six reproductions of rot in shared objects started an origin of the second release with the first folder's key. They now name the second folder's copy of that key, and `repairing-a-shared-object-ends-the-other-release` also vouches for the first release.
`a-handover-keeps-a-used-up-serial` now vouches for its second release, whose folder has no `publisher.key`.
