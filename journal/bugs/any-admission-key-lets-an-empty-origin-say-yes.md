# Any admission key lets an empty origin say yes

Found as new. Severity S1. Open.

**Found by.** An independent test of the publisher's commands.

**How it showed.** An origin on a new disk confirmed a withdrawn release, since some `admission.key` lay beside its key.

**Cause.** `catch_up_or_wait` takes that file to show that the folder is the `--out` of this release.

**Fix.** None has been tried. It could also require the manifest there to be this one.

**Test.** `a_new_origin_beside_an_admission_key_awaits_a_vouch`, which is expected to fail.

**Still open.** An origin on a new disk needs no vouch if its key lies in any release's `--out`, so it can say yes to a later release that was withdrawn.
