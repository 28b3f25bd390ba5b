# A killed update was taken back to a tree that no release has

Found as new. Severity S1. Mended.

**Found by.** Four of about 2,350 fresh seeds of the model of installs. Each fails in the same way on the code from before [the planner](../one-planner.md).

**How it showed.** After a kill and a change of release, the game was on record as whole, but one path was wrong. No file was lost.

- The old version had an empty folder, and a file of the killed update stayed in its place.
- A file was executable, though no release marks it and the player had not.

**Cause.** There were three.

1. A version counts as whole without its empty folders. Going back to it removed only the paths that it does not list, and made no folder.
2. A version that the release describes counts as one that the player has put back, unless it is merely part of what was here. That test compared modes and empty folders, while the test for being whole does not.
   So a half updated game passed for another version, and lost the record that explained its bits and files.
3. The player had edited a program that the killed update had placed. Nothing then showed a change, so the update was taken off the record, and the bit passed for the player's.

**Fix.** Going back removes the update's file from a folder's place, and makes the missing folders of the version on record. Versions are compared without their modes and empty folders. An edited program of an update that is taken back stays among the record's leftovers, and a bit that those explain is not the player's.

**The first fix** still compared empty folders, and made them for any version. In about 2,250 more seeds, one had an old file of the game set aside, as it was before, and one was left with a stray folder, which was new.

**Test.** The four in `crates/update/src/install/tests/model/turned_back.rs`, whose stories failed without the fix.

**Cost.** If a player both edits a file and marks it after a kill, and the killed release marks it too, the next update may drop that bit.
