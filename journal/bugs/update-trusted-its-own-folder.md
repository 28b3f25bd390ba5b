# A planted `.patchswarm` made `update` write to any file outside the install

Found as F7, O1. Severity S1. Mended.

**Found by.** The independent reviews of saving, repair and updates; and of the operator's commands.

**How it showed.** A planted journal wrote its bytes to `../anywhere`. Links at `lock` and `installed.new` destroyed the files behind them. After the first fix,
a link that took the place of `.patchswarm` just after its check still redirected the updater's own files, and on Windows that held for any folder and any change.

**Cause.** The journal's checksum has no key, and its paths and numbers were not checked. Files were named by their paths, which are followed anew at each call.

**Fix.** A journal is ignored unless it names only paths that a build could list, writes only to the stage, and keeps within bounds. A file with a second name is
copied before it is written. The game's folder and `.patchswarm` are opened once, refused if they are a stranger's, and held. Every change, the peer's to its
download and state too, is then to one name in a folder that was reached from one of those with no link followed (`crates/runtime/src/files/place.rs`). On
Windows that takes `NtCreateFile`, and renaming and deleting by handle. A link can be made there only by its path, so meanwhile an open file pins the folders.

**Test.** All of `crates/update/src/install/tests/planted.rs`, and all of `crates/cli/tests/commands/update_links.rs`: folders are swapped just after their check
and during the download, and a trace of two whole updates shows no change that is made by a path. Under Wine,
`our_own_folder_that_is_swapped_during_the_download_redirects_nothing` in `crates/cli/tests/commands/updates_on_windows.rs`. Wine has no junctions, so it shows
only that held folders are used. That Windows refuses a junction on the way rests on `OBJ_DONT_REPARSE`, and has not been run.

**Cost.** A `.patchswarm` that is a link gives exit 5, and so does a game's folder that another user owns, [on Windows too](windows-compared-no-owners.md). So an
administrator no longer updates a user's install. Each change opens the folders on its way.

**Independent check.** Of the first fix: the planted links of the first report do no harm, and an ordinary user's update coped with read-only files, pipes, and a
dropped folder that had become a link.
Of the second: a game's folder that became a link during a pause, and under Wine a `.patchswarm` that became one during the download, changed nothing where they
led. Five ways to move or replace the install during a pause gave no false success.
