# A sealed release that was copied over its private base shows that base

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** For a trial, the studio copied the sealed release's public folder over its base's. `promote --copy` then put the base's objects on the site in clear.

**Cause.** A folder's objects were judged by the manifest beside them, which was now the sealed one.

**Fix.** `release --sealed` notes in `--out` which of its objects are not encrypted. `promote --copy` brings a site none of those.

**Test.** `a_sealed_release_that_was_copied_over_its_private_base_still_does_not_show_it`, which failed before.

**Cost.** A release that an earlier program has sealed has no such note, and goes by the manifests alone.
