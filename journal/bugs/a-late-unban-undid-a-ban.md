# A late unban undid a confirmed ban

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** A server that had lost its bucket refused an unban, and finished it 8 s later, over a ban that the other server had confirmed.

**Cause.** The work outlived its refusal, and was applied to whatever it then found.

**Fix.** An order gets its number in a step of its own, before it is carried out, and a lower number never wins. See [Rules that only move forward](../rules-that-only-move-forward.md).

**Test.** `the_last_order_holds_however_late_the_others_come_and_however_copies_merge` in `crates/service/src/records/rules.rs`. The seeded history in `tools/month/history.py`.

**Cost.** An order takes two writes of the rules, and a command two requests.
