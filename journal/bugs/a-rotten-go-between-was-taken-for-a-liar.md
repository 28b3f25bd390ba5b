# A go-between whose copy had changed was taken for a liar

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers, on real processes.

**How it showed.** A player's only path was a lingering player, whose saved patch had been overwritten. The download took 292 key intervals, and not two.

**Cause.** The go-between finds each damaged generation only when it is asked for it, and refused before it had taken back its claim. Four such refusals cost it the link, and its probation doubled each time.

**Fix.** A holder takes the generation back in a `Have` ahead of the refusal. That then counts as a partial holder's does: it is asked less often, and keeps its link. That download of 77 changed generations now takes 41 intervals.

**Test.** `a_holder_takes_each_rotten_generation_back_before_it_refuses_it` and the test after it in `crates/protocol/tests/rules/lingering.rs` fail without it.

**Cost.** A liar that takes back each claim loses its turns, but not its link.
