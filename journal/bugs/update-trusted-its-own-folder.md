# A planted `.patchswarm` made `update` write to any file outside the install

Found as F7, O1. Severity S1. Partly mended.

**How it showed.** A planted journal wrote its bytes to `../anywhere`. Links at `lock` and `installed.new` destroyed the files behind them.

**Cause.** The journal's checksum has no key, and its paths and numbers were not checked. Files were opened through links, and the lock was truncated.

**Fix.** A journal is ignored unless it names only paths that a build could list, writes only to the stage, and keeps within bounds. No file is opened through a
link, and one with a second name is copied before it is written. A link or a stranger's folder in the place of one of ours is refused, and the way to a path is
checked again before each change. On Unix each change to a listed path, and each deletion, then goes through a folder that is held open.

**Test.** All of `crates/update/src/install/tests/planted.rs`, which plants three kinds of link at every path that an update uses, and
`a_folder_that_is_swapped_for_a_link_just_after_its_check_redirects_no_rename` in `crates/cli/tests/commands/update_faults.rs`.

**Cost.** A `.patchswarm` that is a link now gives exit 5, and so does a game's folder that another user owns. So root no longer updates a user's install.

**Independent check.** The planted links of the first report do no harm. The check added the open folders, in `crates/update/src/platform/place.rs`. What is left
needs the same of the peer's download and state, which are named by path throughout the runtime, and on Windows calls that the standard library lacks.

**Checked again.** With the open folders, an ordinary user's update coped with read-only files, pipes, and a dropped folder that had become a link. A folder that
may be entered but not read gives code 1, and can leave the update half done until its mode is changed. The test of the rename keeps the assertion that used to fail.

**Still open.** Another user who can write to the game's folder, and swaps `.patchswarm` for a link at the right instant, can make `update` write its own working
files elsewhere; on Windows that holds for any folder and any change. So do not update as an administrator a folder that others can write to. The expected failure is
`our_own_folder_that_is_swapped_for_a_link_just_after_its_check_redirects_nothing`.
