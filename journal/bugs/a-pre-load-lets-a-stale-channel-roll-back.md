# A pre-load lets a stale channel take a game back

Found as new. Severity S1. Mended.

**Found by.** An independent test of launchers. A review of the design found it too.

**How it showed.** A game had release 2 by its manifest, and had fetched ahead by `next.channel`. A live channel from before release 2 then installed release 1, with exit 0.

**Cause.** Having seen any channel let every channel go back.

**Fix.** One function of signed facts, `Facts::step_back`, now judges every step. A game that came by no channel goes back only by one that has had its release.

**Test.** `a_download_by_one_channel_lets_no_other_take_back_what_a_manifest_installed`.

**Cost.** None.
