# `get` repairs rot without saying `damaged`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core.

**How it showed.** `get` mended a rotten output, and neither reported nor counted the damage.

**Cause.** The list of damaged generations was dropped after the first hash.

**Fix.** It is reported, as a server's is.

**Test.** `so_is_rot_that_get_finds_in_its_output`.

**Cost.** None.
