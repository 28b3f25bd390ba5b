# Of two games that hand over to one key, the first loses its old key

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Given the new key, `withdraw` and the handover of a second channel exited with 4 for the first game.

**Cause.** The note of where the old key lies is named after the new key, and had one line. The second handover replaced it.

**Fix.** It has a line for each key, and all are followed.

**Test.** `one_new_key_finds_the_old_key_of_each_game`, which failed before.
