# A rewrite in place began on bytes that nobody had read

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs.

**How it showed.** A version folded one pak into another. The first had rotted, the rewrite failed half way, and a withdrawal then kept the missing bytes away. The game had no main pak.

**Cause.** The dry run left out plain copies, and their source was presumed sound from the record.

**Fix.** The dry run makes every step that reads a file which the rewrite will not hash itself. With `--quick` that is every step.

**Test.** `rot_in_what_a_rewrite_copies_is_found_before_it_begins`.

**Cost.** Those bytes are read once more.
