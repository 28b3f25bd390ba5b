# On Windows, a shell in a dropped folder left the game half updated, and a briefly held file ended the run

Found as W12. Severity S2. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** Under Wine, every run exited with 1 after deleting the old files. A file that was held unshared for 3 s gave exit 1 too.

**Cause.** Windows cannot delete a program's current folder, and the survey did not wait.

**Fix.** A dropped folder that is held stays, like one with saves in it. One that must make way for a file is found before the commit, and gives exit 6. A held
file is waited for, and after 10 s gives exit 6.

**Test.** `a_shell_in_a_folder_that_must_go_leaves_the_game_one_version_or_the_other` and `a_file_that_is_held_unshared_is_waited_for_and_then_named_as_in_use`
in `crates/cli/tests/commands/updates_on_windows.rs`.

**Cost.** None.

**Independent check.** Under Wine, shells in nested folders and in three of the updater's own left the game one version or the other, and the next run finished.
