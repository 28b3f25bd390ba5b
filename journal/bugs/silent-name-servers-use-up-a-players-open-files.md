# Silent name servers use up a player's open files

Found as new. Severity S2. Mended.

**Found by.** An independent test of the transport.

**How it showed.** With eight origins listed by name, silent name servers and a limit of 256 open files, `get` ended with "Too many open files" while a seeder was serving it.

**Cause.** Each dial and each request began another lookup, though the last still hung. A lookup cannot be cancelled.

**Fix.** One function looks origins up for the whole process. Whoever asks for a name whose lookup began in the last 10 s waits for that answer.

**Test.** `a_name_whose_lookup_hangs_is_looked_up_only_once_in_ten_seconds`.

**Cost.** New name servers are [asked up to 10 s late](one-hung-lookup-hides-working-name-servers.md).
