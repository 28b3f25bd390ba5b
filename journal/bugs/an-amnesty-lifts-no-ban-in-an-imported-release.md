# An amnesty lifts no ban in an imported release

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** An account was banned while a release from before ledgers was live. `amnesty` succeeded, and the ban stayed.

**Cause.** An amnesty finds proofs by their blocks' dates, and such a release's blocks have none.

**Fix.** The service goes by the time of the ban where a proof has no date.

**Test.** `an_amnesty_finds_a_proof_with_no_date_by_the_time_of_its_ban`.

**Cost.** The convicted key stays out of that one release's swarm, since peers cannot date its proof. The account gets tickets again, and can join any other release.
