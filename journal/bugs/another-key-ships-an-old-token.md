# A push by another key shipped a token that 8d381e4a had made

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** A build's `.env` held the operator's token, which lay in `keys/`. A push by a granted key, or by the key of a handover, made it live.

**Cause.** Such a token has no prefix, so it is known only by comparison, and `push` looked for tokens only beside the key that signs.

**Fix.** It also looks in `keys/`.

**Test.** `a_granted_key_pushes_no_token_of_an_earlier_init`.

**Cost.** None. A runner that has no copy of such a token cannot know it from any other digits.
