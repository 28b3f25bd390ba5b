# Exit code 14 called a withdrawn release playable

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player slept through a rollback and a withdrawal while it fetched a later part. The update reported `withdrawn`, and then ended with 14, which says that the game can be played.

**Cause.** The news of the channel came first, and decided the code.

**Fix.** An update that has heard of the withdrawal ends with 11.

**Test.** `a_release_that_is_known_to_be_withdrawn_is_not_called_playable`.

**Cost.** None.
