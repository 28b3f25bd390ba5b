# With a long list of seeders, an address has several rations of probes

Found as B83. Severity S3. Open.

**Found by.** An independent review of the known bugs.

**How it showed.** By reasoning, from [the design](../a-list-of-seeders.md).

**Cause.** An address has two keepers in each region, and each gives it a whole ration. A player also has only one home, which decides whether its calls are put through.

**What to try.** Divide the ration among the keepers. Have a player call itself through its home now and then, and move if that fails.

**Still open.** With over 16 listed seeders, the swarm may send one address more probes than the limit, and a hostile listed seeder can keep calls from the players whose home it is. The expected failure is `an_address_has_one_ration_of_scans_though_it_has_two_keepers`.
