# `promote` takes its release from an old copy of another channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** An old `beta.channel` had come back. `promote beta.channel --channel live.channel` ended with 0, and all players got a beta that had been replaced.

**Cause.** The source was compared with the origins and the notes beside the key only if it was the very channel that is written.

**Fix.** Any source is. It is refused if a later copy names another release.

**Test.** `an_old_copy_of_the_beta_chooses_no_release_for_another_channel`, which failed before.

**Cost.** Such a promotion takes 8 s longer while an origin is down. A rollback cannot be given a saved copy of a channel, but only the manifest.
