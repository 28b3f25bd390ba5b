# A server never read its renewed credentials

Found as new. Severity S3. Mended.

**Found by.** The independent test of buckets, logins and certificates.

**How it showed.** A tool kept `~/.aws/credentials` fresh. Once the first session had expired, the server gave no tickets until it was restarted.

**Cause.** The files were read once, and `ExpiredToken` did not count as a refusal of the credentials.

**Fix.** After such a refusal the files are read again, and the request is repeated if they have changed. Otherwise a command exits with 4.

**Test.** `renewed_credentials_are_read_after_a_refusal`, in `crates/cli/tests/commands/store_contract.rs`.

**Cost.** None.
