# The heads of a mirror's answers did not count against `--down-mbit`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the mirrors.

**How it showed.** With files of 500 bytes, 1.55 Mbit/s came under a limit of 1.

**Cause.** Only the body was charged, with a share for the headers of full packets.

**Fix.** Each answer's head, and two packets' headers, are charged too.

**Test.** `the_heads_of_a_mirrors_answers_keep_to_the_limit` in `crates/cli/tests/commands/web_faults.rs`.

**Cost.** Under a limit, small files come more slowly.

**Independent check.** An independent tester reran the first case: with files of 500 bytes and a limit of 1 Mbit/s, the mean was 0.86 and the most in 5 s was 0.89.
