# A limit on the download added two seconds to each release

Found as new. Severity S3. Mended.

**Found by.** The independent test of a studio's history.

**How it showed.** With `--down-mbit 100`, an update with nothing to do took 2.1 s in place of 0.07.

**Cause.** Each request for a small file was charged a whole slice of 0.4 s, even for a 404.

**Fix.** What an answer has not used is given back.

**Test.** `what_a_small_answer_has_not_used_holds_up_no_later_request`.

**Cost.** None.
