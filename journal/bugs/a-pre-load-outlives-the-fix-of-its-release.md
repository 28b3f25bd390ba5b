# A pre-load outlived the fix of its release

Found as new. Severity S3. Partly mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A player pre-loaded with `--parts en,hd`, and came back after a day-one patch that had no `--base`. The update left out `hd`, and kept the whole pre-load.

**Cause.** A pre-load is noted while it is sealed, so only shared objects showed that a release followed it.

**Fix.** If the channel lists the pre-loaded release, the install opens its manifest, and looks whether the new release has a delta from that build.

**Test.** `a_fix_with_no_base_takes_over_from_a_preload`.

**Cost.** While such a pre-load is kept, `update` and `status` load one more manifest.

**Still open.** If a player skips a pre-loaded release for a fix that shares few of its objects, and no channel lists the pre-loaded one, its `--parts` are forgotten and its download stays for 30 days. Make the fix with `--base`, or install it by the channel. The expected failure is `a_fix_with_no_base_takes_over_from_a_preload_without_a_channel`.
