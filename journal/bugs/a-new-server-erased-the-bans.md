# A new server erased the bans when the rules were lost

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** `rules` was lost while the server that held it was paused. A new one began empty rules, and the first adopted them.

**Cause.** A server took whatever the store had for the later state.

**Fix.** Servers merge what they read, and write back what the store lacks. See [Rules that only move forward](../rules-that-only-move-forward.md).

**Test.** `lost_rules_are_written_back_by_a_server_that_holds_them_and_begun_by_none` in `crates/service/src/records/tests.rs`. The seeded history in `tools/month/history.py`.

**Cost.** If the rules are lost while every server is down, tickets wait 10 s after the first start.
