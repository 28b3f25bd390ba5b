# An empty file on a mirror stops a later run of an update whose neighbour is behind a NAT

Found as new. Severity S2. Open.

**Found by.** An independent tester of the fixes.

**How it showed.** As in [the first case](a-mirror-stopped-an-update-behind-a-nat.md), but the first run ended with 6, since the game was running. The next
ended with 3, though the neighbour was up.

**Cause.** A run that has the whole download starts no peer, and its last look cannot call one behind a NAT.

**Fix.** None. A note that the download had come from neighbours would let it finish. But that run may come days later, and a withdrawal made meanwhile, whose
upload was cut short, would then be installed. That is worse than a run that stops, keeps its download, and names the file. Left to try: start a peer to seek
the old neighbours, which helps only where they have an introducer that is up.

**Test.** The expected failure below, in `crates/cli/tests/commands/update_last_look.rs`.

**Cost.** None.

**Still open.** While no origin or public peer answers, an empty or damaged statement on a mirror stops, with 3, an update that has its whole download from an
earlier run, though it may have neighbours behind NATs. The expected failure is
`a_damaged_file_on_a_mirror_stops_no_later_run_of_an_update_that_had_a_neighbour`.
