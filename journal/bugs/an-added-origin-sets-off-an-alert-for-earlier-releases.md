# An added origin sets off an alert for earlier releases

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin that `amend` had added reported `release_ended` for each earlier release.

**Cause.** It tried to be an origin of releases that do not list it.

**Fix.** It passes over those, unless they are live.

**Test.** `an_added_origin_passes_over_earlier_releases_and_needs_no_state_folder_to_restart`.

**Cost.** None.
