# A removed mirror is asked without its token

Found as new. Severity S1. Mended.

**Found by.** An independent review of the publisher's commands.

**How it showed.** Under `--web-confirms`, `withdraw` succeeded while a mirror that `amend` had added and removed still confirmed the release.

**Cause.** The note of former servers had `***` for the query's values, and `withdraw` asked for that URL.

**Fix.** The note, which only its owner can read, has the whole URL.

**Test.** `a_removed_mirror_is_read_back_with_its_token`.

**Cost.** None.
