# The lab's commentary said that expulsions took minutes, when the checker said seconds

Found as R4. Severity S3. Mended.

**Found by.** The independent review of the large launches.

**How it showed.** In `kestrel-1k` it said that all honest peers had expelled a culprit 82 to 126 s later. The checker's slowest was 7.5 s.

**Cause.** It counted only peers that held the proof, and ignored `suspended`. The players' events were complete.

**Fix.** It counts a suspension, as promise 4 does.

**Test.** `a_peer_has_shut_a_culprit_out_from_when_it_suspends_it` in `lab/testbed/src/display/expulsions.rs`.

**Cost.** None.
