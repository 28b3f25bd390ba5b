# The dashboard is fine while the origin says no yes

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A statement's file was emptied. Every launcher waited, and nothing showed at the origin.

**Cause.** No report told the monitor that the origin's stamps confirmed nothing.

**Fix.** The origin reports that, whatever its cause. After three key intervals it is the warning and the problem `no_yes`.

**Test.** `an_origin_that_withholds_its_yes_says_so_until_that_ends`.

**Cost.** None.
