# Records in the game's public bucket were accepted

Found as new. Severity S1. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** With the records beside the game in one bucket, a stranger listed the accounts and read the salt.

**Cause.** Only a place inside the game's store was refused.

**Fix.** `init`, and each server once a minute, ask for the records' mark with no credentials: at their bucket, and beside the game's URLs. If it comes, `init` fails, and a server gives no tickets and says why.

**Test.** The scene `public_records` in `tools/month/service_faults.py`.

**Cost.** Up to three requests a minute from each server. A URL that the settings do not lead to is not found.
