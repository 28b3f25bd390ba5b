# A proxy's 404 was taken for a missing file

Found as new. Severity S1. Mended.

**Found by.** The independent test of buckets, logins and certificates.

**How it showed.** Behind a proxy that answers 404 for a stopped server, `withdraw` said that the store had no ledger, and told no origin. One such answer let `prune` delete a delta back.

**Cause.** Any 404 meant that the file was absent.

**Fix.** Only the bucket's own `NoSuchKey` does. Any other 404 is an outage, and is tried again. The reply to a HEAD has no code, so a refused one is followed by a GET of one byte.

**Test.** `a_proxys_404_is_an_outage_and_never_a_missing_file` and `a_bucket_keeps_the_contract_while_a_fifth_of_its_requests_fail`, in `crates/cli/tests/commands/store_contract.rs`.

**Cost.** Asking for the length of an absent file takes two requests.
