# `promote` does not say that an origin needs another key

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A rollback past `--new-origin-key` made a release live that no running origin could serve, and advised to withdraw the one with the good key. A fix after a rollback likewise listed an added origin under a key that it no longer ran with. Nothing said so.

**Cause.** Origins were matched by key, so the same address under another key passed.

**Fix.** `promote` names each such origin and the key that it needs. On a step back it says to release the build again if that key has leaked. It does not refuse, since after a release that forgot `--keys` this very step is the cure.

**Test.** `promote_names_an_origin_that_needs_another_key`, which failed before.
