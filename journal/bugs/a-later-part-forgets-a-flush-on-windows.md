# On Windows, a later part made the install forget that it had flushed its kept files

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads, under Wine.

**How it showed.** A game was installed with two parts, and held its untouched settings open. An update with nothing to do ended with 6.

**Cause.** A later stage leaves the kept files to the game, and wrote the note of flushes without them.

**Fix.** A run that leaves any file to the game keeps what was noted before.

**Test.** `a_later_part_forgets_no_flush_of_a_kept_file`.

**Cost.** The note stays longer until a run sees every file.
