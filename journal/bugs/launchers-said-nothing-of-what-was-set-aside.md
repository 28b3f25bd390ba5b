# The example launchers said nothing of a file that was set aside

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** The launcher in C said "ready to play", and nothing of the player's settings, which had gone to a hidden folder.

**Cause.** The C library gave `set_aside` no message, and its header says that such an event may be ignored.

**Fix.** The event has words for the player, and all three examples print them.

**Test.** `a_file_that_is_set_aside_has_words_for_the_player`.

**Cost.** None. The event's kind is as it was.

**Independent check.** An independent tester built the launcher in C, and it named the file that was set aside.
