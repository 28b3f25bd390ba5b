# A seeder's old totals wiped the launch's figures

Found as new. Severity S1. Mended.

**Found by.** The independent test of the mends to the store and the service, before any release had the fault.

**How it showed.** Once a seeder had served 17 releases in one run, recent ones lost their players. At the 36th, the live one's fell to none within 3 s.

**Cause.** Each heartbeat has the totals of every release of the run. Entering one that the tally had dropped pushed out another.

**Fix.** A seeder's total pushes no release out. A player or an origin's own bytes still do.

**Test.** `a_seeders_old_totals_do_not_push_the_live_release_out`, in `crates/service/src/tally.rs`.

**Cost.** With 16 releases in the tally, a new one's bill shows only once it has a player or an origin has sent some of it.
