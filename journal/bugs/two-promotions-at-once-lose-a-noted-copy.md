# Two promotions at once lose a noted copy

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One release was promoted to two sites in parallel. One command failed, or its site was missing from `copies.txt`, so that `withdraw` passed it over.

**Cause.** Each held only its own site's lock while it wrote beside the keys. The first `renewal.key` had the same race.

**Fix.** `promote` takes its turn in that folder too, and uses a renewal key that has appeared meanwhile.

**Test.** `first_promotions_to_two_sites_at_once_note_both_and_share_a_renewal_key`.

**Cost.** None.
