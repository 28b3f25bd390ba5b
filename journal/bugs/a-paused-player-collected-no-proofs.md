# A paused player collected no proofs, and let culprits in again once their holders had gone

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the core.

**How it showed.** Six players were paused by their launchers while eight polluters were caught. The origin and the witness then went for good, and the players resumed. None had a proof, and each let all eight in again after `16T`.
Players that were not paused had every proof. That breaks 4b, and the brief's promises hold while peers pause.

**Cause.** A pause stopped all [collecting](a-partition-let-a-culprit-back-in.md), also of the newest proofs, which few disks hold yet.

**Fix.** A paused player still collects eagerly, as one with a full downlink does. The rest waits until it resumes, so [a large crowd of culprits](a-partition-let-a-culprit-back-in.md) remains a known issue.

**Test.** `nor_does_one_while_the_player_is_paused` and `culprits_without_end_take_less_of_a_paused_players` in `crates/protocol/tests/rules/collected_proofs.rs`. Both were run without the fix, and failed.
In the tester's case all six players now have all eight proofs, and let nobody in; before it they had none (one run each).
A test that asked that a paused player collect nothing at all now asks that of proofs which are over four intervals old.

**Cost.** While culprits are being caught, a paused player receives up to 100 KB at once, and then one proof of about 3 KB in each interval.
