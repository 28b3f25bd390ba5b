# The dashboard is fine while every release is sealed

Found as B119. Severity S3. Mended.

**Found by.** An independent attack on pre-loads.

**How it showed.** Every channel named a sealed release, nobody could install, and the verdict was `fine`.

**Cause.** It was left so, since a new game's pre-load looks the same.

**Fix.** That is the problem `live_is_sealed`, for which [the first channel is enough](a-sealed-live-channel-is-called-fine.md).

**Test.** `it_is_a_problem_if_every_channels_release_is_sealed`.

**Cost.** A studio that pre-loads its first release sees it too, and silences that kind until the unlock.
