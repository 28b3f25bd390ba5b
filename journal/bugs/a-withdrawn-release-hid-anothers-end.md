# A withdrawn first release hid another's end from `/health`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** The first release was withdrawn, and the one under `--also` ended. The process served nothing, and its first `/health` said only `withdrawn`.

**Cause.** A withdrawn release's health had no other warning.

**Fix.** It has `release_ended` too.

**Test.** `it_does_so_though_the_first_is_withdrawn` in `crates/cli/tests/commands/several_releases.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester reran the first case, and `/health` gave both warnings.
