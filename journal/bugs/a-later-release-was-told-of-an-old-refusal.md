# A server's later releases were told of a refusal that had ended

Found as new. Severity S3. Mended.

**Found by.** The independent check.

**How it showed.** A server whose clock had been refused and then admitted reported `refused` and `admitted` again for every release that it started afterwards.

**Cause.** The node kept the last report of each kind for later releases, and `admitted` did not do away with `refused` or `doubted`.

**Fix.** It does.

**Test.** `a_refusal_that_has_ended_is_not_reported_for_a_later_release`.

**Cost.** None.
