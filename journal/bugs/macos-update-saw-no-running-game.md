# On macOS, `update` never noticed a program that had a file open

Found as K19b. Severity S1. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** By reading: it looked in `/proc`, which macOS lacks, and so would rewrite a pak under a running game.

**Cause.** There was no other way of looking, and finding nobody counted as proof.

**Fix.** Systems without `/proc` ask `lsof`. That shows only the same user's programs, so nothing is rewritten in place there, and a program that was missed
keeps the whole old file that it opened. Both parts were run on Linux; nothing was run on macOS.

**Test.** `lsof_names_the_user_of_an_open_file_and_of_no_other` in `crates/update/src/platform/lsof.rs`, and
`nothing_is_rewritten_in_place_where_a_running_game_might_not_be_seen` in `crates/update/src/install/tests/odd_disks.rs`.

**Cost.** On macOS an update needs room for a copy of each file that changes, and says so with exit 8.
