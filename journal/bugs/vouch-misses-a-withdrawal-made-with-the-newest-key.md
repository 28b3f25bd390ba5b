# `vouch` missed a withdrawal that was made with a later release's copy of the key

Found as new. Severity S1. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** 1.0 was withdrawn by its channel, with `1.1/publisher.key`. `vouch` with `1.0/` then let a rebuilt origin confirm it.

**Cause.** The withdrawal was not written into the release's own `--out`, and `vouch` read no other.

**Fix.** A command whose key lies in another release's `--out` also reads and writes this release's own, if that lies beside it. `vouch` also reads what a withdrawal by URL has left in any neighbouring folder. It exits with 7 while a site that holds a copy is out of reach.

**Test.** `vouch_knows_of_a_withdrawal_by_another_copy_of_the_key` and `vouch_gives_no_word_while_a_sites_copy_is_out_of_reach`.

**Cost.** Such a command fails, after it has told the origins, if the release's own folder cannot be written.
