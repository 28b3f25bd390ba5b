# A pak was rewritten under a game that had it open through another mount

Found as F17. Severity S2. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** With the game's folder bind-mounted elsewhere, `update` exited with 0 and the open pak changed.

**Cause.** Users were found by comparing whole paths in `/proc`.

**Fix.** They are found by the last name and the folder's inode, and then by asking for a write lease, which also reveals other users' and other containers' processes. A pak is
asked about again after it has left its path. One that another user owns cannot be leased, and is not rewritten in place.

**Test.** `a_user_is_found_under_any_name_for_the_folder_and_even_if_it_cannot_be_looked_into` in `crates/update/src/platform/linux.rs`, and
`a_pak_that_the_game_opens_at_the_last_moment_is_put_back_and_stays_playable` in `crates/update/src/install/tests/odd_disks.rs`.

**Cost.** A pak that another user owns needs room for a copy.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
