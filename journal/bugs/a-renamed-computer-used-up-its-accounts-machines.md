# A computer whose name changed used up its account's machines

Found as new. Severity S2. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** One install on a laptop that took its name from the network got a new key at each change. Its fourth update exited with 4.

**Cause.** A copy of a game was told from the original by the computer's name and the path alone.

**Fix.** A key that has a ticket from the service stays while the machine's id and the folder's inode and time of birth are the same. Any other key is free, and is still replaced. Windows has no such mark, and no network renames it.

**Test.** `a_renamed_folder_keeps_a_key_that_has_a_ticket_and_a_copy_does_not`.

**Cost.** Clones of a disk that keep the machine's id and a player's ticket now share a key, as they did if they kept its name.
