# After the studio's folder has moved, `withdraw` leaves its site unwritten

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `withdraw MANIFEST` exited with 0 and left the site as it was. An origin on a new disk then followed that site, and said yes. After the same move, the new key no longer found the one that had handed over to it.

**Cause.** `copies.txt` had only a relative way, and `KEY.previous` only a whole path. A site that was out of reach failed `withdraw` only under `--web-confirms`.

**Fix.** Both notes have both forms. `withdraw` exits with 7 for any site that is out of reach.

**Test.** `a_studio_that_has_moved_finds_its_site_and_its_old_key`, and `a_share_that_missed_a_withdrawal_is_no_source_for_a_promotion`, which now expects that 7.

**Cost.** A site that is gone for good must be taken out of `copies.txt` before `withdraw` exits with 0.
