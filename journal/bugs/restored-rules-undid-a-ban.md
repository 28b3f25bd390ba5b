# Restored rules undid a ban that a server held

Found as new. Severity S1. Mended.

**Found by.** The independent test of suspected bugs.

**How it showed.** After a backup of `rules` was put back, a banned account got tickets and a revoked seeder was listed again.

**Cause.** The rules had no order, so an earlier copy could not be told from a later one.

**Fix.** Orders have numbers, copies merge, and each server keeps one on its disk. See [Rules that only move forward](../rules-that-only-move-forward.md).

**Test.** `restored_rules_undo_no_ban_that_a_server_has_on_its_disk` in `crates/service/src/records/tests.rs`. The seeded history in `tools/month/history.py`.

**Cost.** The rules have a second format, which earlier servers refuse. An unbanned account's entry stays.
