# An empty file on a mirror stopped an update whose neighbour was behind a NAT

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** The origin went down, and a player got every byte from a neighbour behind a home router. A mirror had an empty file for a statement. The
update ended with 3.

**Cause.** [A damaged file stops a player that reaches no peer](a-withdrawal-that-was-cut-short-passed-for-none.md). The last look judged that by its own calls,
and it cannot call a peer behind a NAT.

**Fix.** The update's own peer counts too, by the rule for `get`: it had a neighbour within a minute of its last report, and has not gone on with mirrors alone since.

**Test.** `a_damaged_file_on_a_mirror_stops_no_update_that_an_origin_says_yes_to`. An earlier form of it was run without the
fix, and failed.

**Cost.** A later run that has the whole download starts no peer. If it can call nobody it has no word of the present, and [the file still stops it](a-mirror-stops-a-later-run-behind-a-nat.md).

**Independent check.** An independent tester reran the first case behind two NATs, and the update finished.

**The last fix.** An update needs a yes, whatever lies on a mirror. [The design](../only-a-yes.md) has the reasons. The test is `a_withdrawal_that_is_cut_short_stops_an_update_that_had_its_download_before`.
