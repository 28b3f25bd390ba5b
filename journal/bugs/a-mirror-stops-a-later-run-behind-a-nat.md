# An empty file on a mirror stops a later run of an update whose neighbour is behind a NAT

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** As in [the first case](a-mirror-stopped-an-update-behind-a-nat.md), but the first run ended with 6, since the game was running. The next
ended with 3, though the neighbour was up.

**Cause.** A run that has the whole download starts no peer, and its last look called none that is behind a NAT.

**Fix.** The last look also calls the remembered neighbours that are behind NATs, at their last addresses, after the public ones and within the same 16. That
reaches one with a mapped port, one on the same network, and one whose NAT lets strangers in.

**Test.** `a_last_look_calls_a_remembered_neighbour_though_that_is_behind_a_nat` in `crates/cli/tests/commands/update_last_look.rs`. It was run without the fix, and
failed.

**Cost.** While no origin answers, each such neighbour that is silent adds 0.2 s to the last look, or up to 3.6 s under the lowest limit on what is sent.

**Why the rest stayed open at first.** Any other NAT opens only when an introducer asks: an origin, a seeder or a public player. The last look calls the origins,
and the public peers that it remembers first, and an answer from any of them already excuses the file. If none answers, a peer that was started to seek the
old neighbours would have nobody to introduce it either. The run then sees exactly what it would see if the release had been withdrawn, every peer had left,
and the upload of the withdrawal had failed: no peer, and a damaged file. Whatever finishes in the one case installs a withdrawn release in the other, and so
would a note that the download had come from neighbours, days before. That is worse than a run that stops, keeps its download, and names the file.

**The last fix.** A damaged file ends no update. The update keeps asking, and goes on at the first stamp, which any neighbour can carry. [The design](../only-a-yes.md) has the reasons. The test is `a_damaged_file_on_a_mirror_only_makes_a_later_run_wait_for_an_origin`.
