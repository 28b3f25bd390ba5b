# The last look did not look beside a manifest that is a file

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update was paused after its download. The release was withdrawn, the statement was put beside the manifest's file, and the origin was stopped. The update then installed the release.

**Cause.** When no origin answered, the last look asked beside the manifest only if that was a URL.

**Fix.** It reads beside a file too, and beside the one to which that links. A damaged statement there counts as it does on the web.

**Test.** `a_withdrawal_that_is_put_beside_the_manifests_file_meanwhile_is_heeded` in `crates/cli/tests/commands/update_last_look.rs`. It was run without the fix, and failed.

**Cost.** A share that hangs holds the last look up for 10 s, like a mirror. On a FUSE share the game is then made ready, but the system lets the process exit only once the share answers.

**Independent check.** An independent tester found that the first fix waited for ever on a share that hangs, and could not be stopped. The read now has a thread and a limit:
`a_manifests_folder_that_hangs_does_not_hold_up_the_last_look_for_ever`, beside the other test, hung without that.
An independent tester put the withdrawal beside the file, its link and a link's earlier target, and each was heeded. But a share that hangs now hangs
the update, which then heeds no stop, and a statement that is cut short is passed over long after the last neighbour has gone.
What broke there has since been mended.
An independent tester reran the share that hangs: the game became ready, and the process stayed until the share answered, as the cost says.
