# A restored origin keeps a vouch under `--also`

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** After a restore, the operator deleted `*.vouched` in the state folder, as the manual said. The origin still confirmed a withdrawn release that it served by `--also`.

**Cause.** That release's note lay in a folder further down.

**Fix.** [A copied note no longer counts](a-lone-origin-with-an-empty-disk-says-yes.md), wherever it lies. For a snapshot of a disk, the manual now gives a command that finds them all.

**Test.** `a_lone_origin_that_is_restored_from_a_backup_says_no_yes`.

**Cost.** A state folder that is moved to another disk needs a new vouch.
