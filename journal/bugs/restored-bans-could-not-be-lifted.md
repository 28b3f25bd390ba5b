# A backup of the rules restored bans that could not be lifted

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** `unban` said that there was no such account.

**Cause.** It looked for the account's own file, which the backup lacked.

**Fix.** It looks in the rules too, and replaces a damaged file. A ban no longer needs that file either.

**Test.** The scene `failing_records` in `tools/month/service_faults.py`.

**Cost.** None.
