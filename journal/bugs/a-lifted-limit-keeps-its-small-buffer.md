# A lifted limit kept its small receive buffer

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes.

**How it showed.** A mirror ignored ranges. After a limit of 0.3 Mbit/s was lifted, the rest came at 1.8 of 50.

**Cause.** [The small buffer](a-mirror-passes-the-limit-in-bursts.md) lasts as long as its connection, and that one answer was the whole patch.

**Fix.** Once the limit has risen eightfold, the file is asked for again, unless under a ninth of it is left.

**Test.** `an_answer_that_began_under_a_low_limit_is_asked_for_again_once_that_is_lifted`, which was seen to fail without the fix, and the tester's script.

**Cost.** The file's start is read a second time.
