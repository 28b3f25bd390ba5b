# `--max-disk` counted the whole game against a part

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** A copy of 60 MiB with no record could not get a part of 2 MiB under a limit of 30 MB.

**Cause.** The game's growth between stages was read from the record, which was empty before the first.

**Fix.** It is measured in the folder.

**Test.** `a_game_with_no_record_does_not_count_against_the_limit_for_a_part`.

**Cost.** None.
