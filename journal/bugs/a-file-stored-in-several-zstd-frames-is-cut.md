# A file that was stored in several zstd frames was cut

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A manifest with `Content-Encoding: zstd` in two frames was called damaged, and such a mirror gave nothing.

**Cause.** The decoder stopped after the first frame.

**Fix.** It reads all of them, as for gzip.

**Test.** `a_file_may_be_stored_in_several_frames` in `crates/mirror/tests/fresh.rs`. The script that showed it now releases with `--web-confirms`, without which the web confirms nothing.

**Cost.** None.
