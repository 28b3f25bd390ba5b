# `--keep-current` exited at a rollback while the CDN lagged

Found as new. Severity S2. Mended.

**Found by.** The independent test of a studio's history.

**How it showed.** One to four players in ten exited with 11 and kept the withdrawn game, though their origins had the next ledger.

**Cause.** A player that heard `superseded` first tried again. One that heard only `withdrawn` looked once at the site, and took a failure for no successor.

**Fix.** Both take one path, which asks every source and tries for `--ask-for` ([one rule](../one-rule-for-a-channel.md)).

**Test.** `an_update_that_keeps_current_waits_for_the_cdn_at_a_rollback`.

**Cost.** If the successor's manifest cannot be had, exit 11 comes only after `--ask-for`.
