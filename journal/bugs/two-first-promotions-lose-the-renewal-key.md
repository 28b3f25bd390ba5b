# Two first promotions lose the renewal key

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Two sites' channels were begun in parallel. One succeeded with a renewal key that was in no file.

**Cause.** Both drew a key, and wrote it by the same draft.

**Fix.** That of [the lost note of a copy](two-promotions-at-once-lose-a-noted-copy.md).

**Test.** `first_promotions_to_two_sites_at_once_note_both_and_share_a_renewal_key`.

**Cost.** None.
