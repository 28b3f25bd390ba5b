# After an amendment, a launcher of version 1 could not read the withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The operator amended a launch, withdrew it, and made every upload. A player with the older program saved the withdrawn patch from a mirror, in 6 runs of 6.

**Cause.** [The file held the withdrawal and then the list of servers](a-withdrawal-erased-the-addresses.md). Version 1 refuses such a file, and on the web takes it for none.
It can link with no peer of version 2, so nothing else could tell it.

**Fix.** The file holds the withdrawal alone. The list goes into a second file, whose name ends in `.statement.servers`, and is read with the withdrawal,
[on the web too](a-withdrawal-on-the-web-lost-the-addresses.md). A file that holds both is still read.

**Test.** None any more. That file now holds [the ledger](../the-ledger.md), which no launcher of version 1 reads.

**Cost.** A moved or added origin that starts after the withdrawal with an empty state folder needs both files to find its address.
So does a seeder that is to tell such an origin, and the commands name both.

**Independent check.** The first script passes in its four forms. But [a seeder that was started as advised](a-seeder-that-was-started-as-advised-missed-a-moved-origin.md) no longer
found a moved origin, nor did [a second `withdraw` by URL](a-withdrawal-on-the-web-lost-the-addresses.md) with another copy of the key (2 of 2 each). Both were mended afterwards.
