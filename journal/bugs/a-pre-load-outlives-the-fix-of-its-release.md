# A pre-load outlived the fix of its release

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A player pre-loaded with `--parts en,hd`, and came back after a day-one patch that had no `--base`. The update left out `hd`, and kept the whole pre-load.

**Cause.** A pre-load is noted while it is sealed, so only shared objects showed that a release followed it.

**Fix.** If the channel lists the pre-loaded release, the install opens its manifest, and looks whether the new release has a delta from that build. For players with no channel, `release` signs the id of the sealed release in `--keys` whose build is in `--from`.

**Test.** `a_fix_with_no_base_takes_over_from_a_preload`, and `a_fix_with_no_base_takes_over_from_a_preload_without_a_channel`, which was an expected failure.

**Cost.** While such a pre-load is kept, `update` and `status` load one more manifest. Earlier programs cannot read such a fix.
