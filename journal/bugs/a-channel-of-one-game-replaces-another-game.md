# A channel of one game replaces another game

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** One key signed two games, and one was handed over. The new key's channel of that game named a release of the other, and a pinned install took it.

**Cause.** A handover is signed for the channel's product, but no reader compared that with the release's.

**Fix.** `Channel::may_name` requires the same product, and a release that one of the channel's keys has signed. It is asked wherever a release is opened.

**Test.** `a_key_that_was_handed_one_game_names_no_release_of_another`.

**Cost.** None.
