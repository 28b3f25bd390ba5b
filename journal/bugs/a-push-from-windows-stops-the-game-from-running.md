# A push from Windows stops the game from running

Found as new. Severity S1. Mended.

**Found by.** The independent test of the Windows program, on real processes.

**How it showed.** A hotfix from Windows took the executable bit off an unchanged program. So did a build from a zip on Linux.

**Cause.** A system with no such bit counted as having it off, and the guard looked only at patterns.

**Fix.** Such a system inherits the last release's bits. Elsewhere a lost bit is refused.

**Test.** `a_build_that_has_lost_its_modes_is_refused` and `a_release_from_windows_keeps_its_bases_executable_bits`.

**Cost.** Taking a bit away on purpose needs `--force`.
