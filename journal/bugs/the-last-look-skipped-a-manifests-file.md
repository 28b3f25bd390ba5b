# The last look did not look beside a manifest that is a file

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update was paused after its download. The release was withdrawn, the statement was put beside the manifest's file, and the origin was stopped. The update then installed the release.

**Cause.** When no origin answered, the last look asked beside the manifest only if that was a URL.

**Fix.** It reads beside a file too, and beside the one to which that links. A damaged statement there counts as it does on the web.

**Test.** `a_withdrawal_that_is_put_beside_the_manifests_file_meanwhile_is_heeded` in `crates/cli/tests/commands/update_last_look.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** None yet.
