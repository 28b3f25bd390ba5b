# Adding the next release to a server brought a withdrawn one back

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Servers without `--state` confirmed the withdrawal of release 1, and were restarted as `2 --also 1`. Every player of release 1 then installed it.

**Cause.** The default state folder is named after the first release, or after its key's file, so the servers had new ones.
It is what was left of [an earlier bug](also-forgot-withdrawals-and-culprits.md).

**Fix.** A server also notes a withdrawal beside the release's public folder, in `PATCH.withdrawn`, and reads that at every start. Refusing `--also` without `--state` would
have stopped servers that run today, and the old key's folder cannot be found from the new one. A server that cannot write there says so in its log.
With a new state folder it still starts with no culprits, like any server on an empty one.

**Test.** `a_withdrawn_release_stays_so_when_the_default_state_folder_changes` in `crates/cli/tests/commands/several_releases.rs`. `a_withdrawn_release_stays_so_in_any_place` now deletes
the note, so that it still tests the state folder.

**Cost.** One more small file for each withdrawn release.

**Independent check.** The first tester's script passes. A second tester also renamed the withdrawn release's public folder, and it was served again
(3 of 3).
After the fix for that, a third reran it, and the player exited with 11.
