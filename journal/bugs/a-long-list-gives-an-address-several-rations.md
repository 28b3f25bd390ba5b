# With a long list of seeders, an address has several rations of probes

Found as B83. Severity S3. Partly mended.

**Family.** Bandwidth.

**Found by.** An independent review of the known bugs.

**Promises.** N2, S4.

**How it showed.** By reasoning, from [the design](../a-list-of-seeders.md).

**Cause.** An address has two keepers in each region, and each gives it a whole ration. A player also has only one home, which decides whether its calls are put through.

**Fix.** The keepers of all regions now have equal parts of one ration of scans. Each can save up for one scan at least.

**Test.** `an_address_has_one_ration_of_scans_though_it_has_two_keepers` was the expected failure. `the_keepers_of_all_regions_together_allow_a_thousand_probes_a_second` covers 1, 3 and 12 regions.

**Cost.** With three regions, a player behind a symmetric NAT gets four scans at once in its own, and then one in 3 s. Its other links are punched or relayed.

**What is left.** A punch needs no leave, so each home still has its own ration of those. Leave for punches would add up to two round trips to every call, and would let whoever drains a ration stop all calls to that address.
A player cannot test its home by calling itself, since the home sees whose call that is, and can put just those through. Neither was built.

**Still open.** With over 16 listed seeders, a caller that uses many homes can draw a few probes for each of its calls to its own address, beyond that address's limit. A hostile listed seeder can do the same to any address through its own players, and can keep calls from them. They can still dial out. The expected failure is `an_address_has_one_ration_of_punches_however_many_homes_it_calls_through`.
