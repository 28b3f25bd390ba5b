# `repair` misses an origin that the backup does not know

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store.

**How it showed.** A game got its first origin, or a new key for it, after the backup. After the restore `repair` never reached that origin, and a new player installed a withdrawn release.

**Cause.** The command had only the restored roster.

**Fix.** Every command also calls the origins in the copy beside the key, if the store lacks that copy's changes. `repair` folds the copy in.

**Test.** `repair_calls_an_origin_that_the_backup_does_not_know`.

**Cost.** A key's folder that was not used since the backup knows no more than the backup. `--peer` is then still needed.
