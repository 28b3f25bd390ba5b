# A link planted in a state folder made a peer overwrite any file

Found as O1. Severity S1. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** Another user made `OUTPUT.state/lock` a link to a private file, and `get` emptied that file and exited with 0.

**Cause.** Our own files were opened like any other, and the lock was truncated.

**Fix.** They are opened without following links, the lock is never written, and one that has other names is replaced by a copy. A state folder, a partial or a
folder for what is set aside is refused if another user owns it.

**Test.** `no_link_in_a_state_folder_is_written_through` in `crates/runtime/src/patch/tests/repairs.rs`, and the tests in `crates/runtime/src/files/own.rs`.

**Cost.** Root can no longer use another user's state folder. On Windows owners are not compared, and the look for a link and the opening are two calls.

**Independent check.** A partial that is a file was [not refused](another-users-partial-became-the-output.md), and [a link that came in the middle of a
run](get-followed-a-link-that-came-mid-run.md) was followed. On Windows a state folder that is a link is now refused, since its owner is not known; that was
found by reading, and no test shows it.
