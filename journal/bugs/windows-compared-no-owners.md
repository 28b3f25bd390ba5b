# On Windows, a folder or a download of another user passed for our own

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** By reading, and then under Wine: `update` took a game's folder or a `.patchswarm` that another user owned. An owner can always change what is
in a folder, even after it is verified.

**Cause.** Owners were compared only on Unix.

**Fix.** The owner is read from the open file or folder. It must be this user, the administrators or the system, unless the disk shows one owner for everything.

**Test.** `a_folder_of_another_user_is_refused` in `crates/cli/tests/commands/updates_on_windows.rs`, which needs root.

**Cost.** On a shared machine, a game that one ordinary user installed gives another exit 5, as on Unix. So does a disk from another machine, until its folder is
taken over. Access lists are not read: whoever the owner lets write to a game can change it.

**Independent check.** Under Wine, a game's folder and a `.patchswarm` of another user each gave 5, and left the old version whole.
