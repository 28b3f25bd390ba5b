# A server with `--also` served a withdrawn release again, and forgot its culprits

Found as O2. Severity S1. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** An origin was restarted with the fixed release first and the withdrawn one under `--also`. A latecomer installed the withdrawn one
and exited with 0. The count of expelled peers fell from 1 to 0.

**Cause.** The other releases' manifests were read without their statements, and a release had one state folder when it came first and another when it
did not.

**Fix.** Every manifest is loaded in the same way. At each start, whatever is known of a release is moved to the state folder that it has in this run,
under both folders' locks.

**Test.** `a_withdrawn_release_stays_so_in_any_place` and `a_releases_culprits_follow_it_from_place_to_place` in
`crates/cli/tests/commands/several_releases.rs`.

**Cost.** One rename for each proof, when a release changes its place.

**Independent check.** The script for the withdrawal passes, and so does [the operator's drill](also-listened-on-a-withdrawn-releases-port.md).
The moving of records was read against the later setting aside of files, and no fault was found.
