# `update` changed a mode through a hard link

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** After `cp -al`, an update that only marked a file as a program changed the backup too. If two listed files were links of each other, and the
release marked one, it called an install ready that `verify` refused.

**Cause.** The mode was set where the file lay, whatever its number of names.

**Fix.** A file with the wrong mode and other names is replaced by a copy, like any file that changes.

**Test.** `a_new_mode_does_not_show_under_a_files_other_names` in `crates/update/src/install/tests/meddling.rs`. It was run without the fix, and failed.

**Cost.** Room for that copy. On a disk with hard links and no modes, such a file is copied once in vain, and until then `verify` calls it wrong.

**Independent check.** An independent tester reran the first cases and some hundreds of faulted updates, many with hard links: no backup changed, and
a mode was mended offline. But `get --repair` still marked a file as a program through a hard link.
What that tester found was mended afterwards.
An independent tester repaired modes of hard-linked files, online and offline, and no backup changed. With no room for the copy, `get --repair` exited
with 0 and left the bit wrong.
