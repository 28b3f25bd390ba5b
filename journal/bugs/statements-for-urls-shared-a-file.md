# With the manifest as a URL, statements overwrote each other and were never read

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `withdraw` of one release and `amend` of another wrote the same file, so the uploads gave the withdrawn one no withdrawal, and a player installed it.
A second `amend` before the upload, with an origin that had lost its state, dropped the first and handed out its origin's key again.

**Cause.** The file lay beside the key, named after the last part of the URL, which is the same for every release. Only the copy on the web was read.

**Fix.** It is named after the patch's id, and both commands build on it. The manifest's own URL is among the uploads that they print.

**Test.** `two_patches_on_the_web_do_not_share_a_statements_file` and `an_amendment_of_a_patch_on_the_web_builds_on_one_that_was_not_uploaded_yet` in `crates/cli/tests/commands/uploads.rs`.

**Cost.** A script that counted on the old name must read it from the line `public`.

**Independent check.** The first tester's script passes in both of its cases. A second tester found that `amend` by the manifest's path does not see
an unconfirmed withdrawal that was made by its URL, and names an upload that overwrites it (3 of 3).
