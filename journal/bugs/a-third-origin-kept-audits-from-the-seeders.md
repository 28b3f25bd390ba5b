# Beside three origins that could not hear it, a witness asked no seeder

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the swarm's promises.

**How it showed.** With three origins cut off one way, and two seeders linked to every witness, expulsion took 2.8 intervals in 3 runs of 3. With two origins it took 1.5.

**Cause.** A witness held its audit back from all but two neighbours while any linked origin had not been asked. The third origin was among those that it was held back from, so the wait never ended.

**Fix.** Only origins among the first two are waited for. After `T/4` the rest are asked, the third origin among them.

**Test.** `a_third_origin_does_not_keep_an_audit_from_the_other_holders` in `crates/protocol/tests/rules/deaf_origins.rs`. It was run without the fix, and failed. The tester's case now takes 1.5 to 1.6 intervals (3 runs).

**Cost.** Beside three busy origins a witness now sends as many audits as it does beside two.

**Independent check.** An independent tester reran the case with three deaf origins (1.3 intervals, twice) and with four (1.6).
