# A rotten manifest in `--out` hides the note of copies from `withdraw`

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The manifest in `--out` had rotted, or `public/` had been deleted. `withdraw` ended with 0 and missed a site that `copies.txt` names. A new origin that followed that site said yes.

**Cause.** A folder counted as the release's only by its manifest.

**Fix.** If it has no sound manifest, it counts by its note, whose lines end in the release's id.

**Test.** `a_folder_that_has_lost_its_manifest_still_leads_to_the_releases_sites`, which failed before.
