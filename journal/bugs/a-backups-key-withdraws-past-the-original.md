# A backup's key withdraws past the original folder

Found as new. Severity S1. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** `withdraw` was given the key in a copy of `--out`. It exited with 0, and `status` still offered the release from the original and from a second site.

**Cause.** `statements/subject.rs` looks no further once the key's own folder holds the release.

**Still open.** With the key from a backup of `--out`, `withdraw` exits with 0 but writes neither into the original folder nor into the sites that only it has noted. Use the original's key. It has no expected failure yet.
