# A file that another account had open was deleted with what it then wrote

Found as B66. Severity S1. Mended.

**Found by.** An independent test of installs.

**How it showed.** Two accounts shared a game through a group. One held its own file of the game open while the other updated. The update ended with 0, and a later write through that handle was nowhere.

**Cause.** Linux grants a lease only to a file's owner. A refusal for that reason was read as proof that nobody had the file open.

**Fix.** An old file whose users the system hides is set aside and reported, never deleted. Refusing the update instead would have stopped it for good, since nothing the player closes changes the answer.

**Test.** `what_another_account_writes_to_its_open_file_is_kept`.

**Cost.** Such files take their disk until the launcher clears `set-aside`. The other account's game may be running while they are replaced. On a network disk no lease tells anything, so there a file of our own is set aside too, if its mode lets another account write to it. No test has such a disk.
