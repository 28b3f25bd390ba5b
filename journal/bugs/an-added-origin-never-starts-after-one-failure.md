# An added origin never starts after one failure

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** Stopped during its first copy, an added origin failed at every later start for lack of an address.

**Cause.** The store kept the manifest without the amendment that came with it.

**Fix.** It keeps both, and a release that has failed reads the web again.

**Test.** `an_added_origin_passes_over_earlier_releases_and_needs_no_state_folder_to_restart`.

**Cost.** None.
