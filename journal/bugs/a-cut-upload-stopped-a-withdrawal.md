# `withdraw URL` told nobody if an earlier upload was cut short

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** It exited with 3.

**Cause.** A damaged statement was moved out of the way only if it was a local file.

**Fix.** One on the web is passed over, and named.

**Test.** `a_patch_is_withdrawn_by_its_url_though_an_earlier_upload_was_cut_short` in `crates/cli/tests/commands/statements.rs`, which fails without
the fix.

**Cost.** None.

**Independent check.** An independent tester withdrew by URL beside a cut upload and beside 40 KB of zeros, and the origin was told both times.
