# The test of a rotten proof hung once

Found as new. Severity S3. Mended.

**Found by.** A developer, in a run of the tests under load.

**How it showed.** For 120 s the asker had one link, to the origin, and never met the holder, which the test stops and wakes.

**Cause.** It is not proved, but no fault of the system's was found. An asker that is told nothing does ask again, after six intervals. Two ways lead to such a hang.
- If the shell that started a run in the background exits while the holder is stopped, the holder can die of `SIGHUP`, without a word. The asker then looks as it did in the hang. That was seen in 7 runs of 7.
- If the holder is awake after the proof has rotted, and the origin's sync is slow, the asker can get the proof before the log. It then never says `suspended`. That was seen in 2 of 288 runs with random pauses and slow syncs.

**Fix.** The holder is stopped before the proof rots, and the test fails at once if the holder has gone. The asker must now get the proof too.

**Test.** `a_proof_that_is_found_rotten_when_it_is_asked_for_is_fetched_again` in `crates/cli/tests/commands/kept_proofs.rs`. The same steps held in 360 runs of 360, with each process paused at random for up to 12 s,
the holder stopped for up to 39 s, and syncs of up to 2 s.

**Cost.** None.
