# A dropped file that the game wrote again was set aside at every check

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to installs.

**Promises.** Z29, Z46.

**How it showed.** A release stopped shipping `settings.ini`, since the game writes the same defaults itself. Every check set that file aside. With no origin, `update` ended with 13 and `verify` with 5.

**Cause.** [The fix for an old pak that is copied back](an-old-pak-that-is-copied-back-is-called-right.md) brought this. Both leave an old release's very bytes at a dropped path, and the install cannot see who wrote them.

**Fix.** Once the record is past a dropped path, a file there is the player's, whatever its name. Only a byte-for-byte copy of a released file of at least 32 KiB is taken for an old pak, unless `--keep` covers it or it has the extension of settings.

| rule | a 5-byte `keys.bin` that the game writes | a 50 kB pak from a backup |
| --- | --- | --- |
| usual names of settings, the first fix | set aside at every check | set aside |
| every file is the player's | stays | stays, and the game may load it |
| the file's time | stays | stays unless the backup kept times |
| the size | stays | set aside |

**Test.** `a_dropped_file_of_any_name_stays_if_the_game_writes_it_again`, which failed without the fix.

**Cost.** The size is a guess too, since the two cases leave the same disk. A small old file that a backup puts back stays, and `verify` passes it. A game that writes 32 KiB or more exactly as a release once shipped them needs `--keep`.
