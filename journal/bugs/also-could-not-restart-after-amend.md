# After `amend`, a server with `--also` could not start

Found as O3. Severity S2. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** The origin exited with 2 and `these patches list different origins`, even when both releases had been amended alike.

**Cause.** Only the first release had its statement applied, and the amended lists were compared.

**Fix.** Once either release has been amended, only the origins' keys are compared. So a server also starts between the two `amend` commands.

**Test.** `it_restarts_after_each_release_is_amended` in `crates/cli/tests/commands/several_releases.rs`.

**Cost.** None.

**Independent check.** The script that first showed it passes. But once the releases named different ports, the origin
[could come up on either](also-listened-on-a-withdrawn-releases-port.md), which is now mended.
