# `get` overwrote a file through a link that took a folder's place during the download

Found as new. Severity S1. Partly mended.

**How it showed.** A folder in `OUTPUT.partial` was replaced by a link after the start. `get` overwrote a file where the link led, and exited with 0.

**Cause.** The folders were looked at once, and afterwards only a path's last name was opened without following links.

**Fix.** Before a file is written or cut, the way to it is walked again, on Unix by handles, and must lead to the very file that is open. Servers do the same.

**Test.** `a_link_that_takes_a_folders_place_during_a_download_is_not_written_through` in `crates/runtime/src/patch/tests/intruders.rs`, and
`a_folder_that_is_swapped_for_a_link_just_after_its_check_has_no_file_overwritten` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** Two more calls for each folder on the way, whenever a file is opened for writing.

**Independent check.** The fix was read. A hard link that was planted in a killed download was not written through. No new race was tried.

**Still open.** Somebody who can write in the folder that `get` or a server is repairing, and swaps a folder for a link at the right instant, can have an empty
file or folder made, a mode changed or a file set aside where the link leads; on Windows a write can be redirected too. So do not run as an administrator on a
folder that others can write to. The expected failure is `a_folder_that_is_swapped_for_a_link_just_after_its_check_has_no_file_made`.
