# `get` overwrote a file through a link that took a folder's place during the download

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** A folder in `OUTPUT.partial` was replaced by a link after the start. `get` overwrote a file where the link led, and exited with 0. After a first
fix, a link that came at the right instant could still have a file or folder made, a mode changed or a file set aside where it led.

**Cause.** Folders were looked at, and then changed by their paths.

**Fix.** The output's folder, a source's folder and the state folder are opened once. Every change beneath them goes through a `Place`
(`crates/runtime/src/files/place.rs`), which walks down by handles and follows no link. Paths serve only for looking and for messages. A folder's owner is asked of
the handle that is then used, an output that was opened through a link is never repaired, and a file with other names is copied before a repair changes its mode.

**Test.** `a_download_and_the_repairs_of_a_folder_change_nothing_by_its_path` in `crates/cli/tests/commands/swapped_folders.rs` reads the calls of a download and of
two repairs. `a_folder_that_is_swapped_for_a_link_just_after_its_check_has_no_file_made` in `crates/cli/tests/commands/get_faults.rs` holds one call back and swaps
the folder. The tests in `place.rs` try each kind of change.

**Cost.** Two more calls for each folder on the way, at each change and each sync of a file, and up to three more descriptors for each patch. A folder that is
swapped at the wrong instant ends the run with an error. Wine has no junctions, so the Windows calls have been run only without an attacker.

**Independent check.** A folder and a link were exchanged again and again during 24 runs of `get`, `get --repair` and `seed --repair` on Linux. Nothing changed
where the link led; five runs ended with 1.
