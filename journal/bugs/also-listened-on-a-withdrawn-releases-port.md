# An origin with `--also` went back to the port of a withdrawn release

Found as new. Severity S2. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** In a drill on real processes, with only the commands of the guide. An origin and a seeder serve two releases. The operator moves the origin,
adds an origin and then a mirror, mistypes an address, and withdraws one release. After each step every server is killed and restarted, and a newcomer
tries each release. Up to there nobody installed the withdrawn release, and all finished the other. Then the origin was moved once more, and it came
up on its old port, where the other release's players no longer look.

**Cause.** Whichever release started first chose the port, and a withdrawn one cannot be amended.

**Fix.** The port and the list of relays come from the first release that is not withdrawn.

**Test.** The drill is `nobody_installs_the_withdrawn_release_and_everybody_finishes_the_other` in `crates/cli/tests/commands/drill.rs`. It now passes to
its last step, in which only the mirror is left.

**Cost.** None.

**Independent check.** The fix was only read, and no fault was found.
