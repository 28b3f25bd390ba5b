# A push started from nothing after each passing error

Found as new. Severity S2. Mended.

**Found by.** The independent test of buckets, logins and certificates.

**How it showed.** One `400 RequestTimeout`, or two seconds of `503 SlowDown`, ended a push, and the next run uploaded everything to a new folder. A bucket that allows one write a second to a name failed `init` every time.

**Cause.** The library's six retries lasted about a second and left out those codes, and a retried push dropped the earlier run's entry.

**Fix.** [One loop](../a-swap-with-no-lock.md#a-buckets-faults) repeats every request by time. A retried push keeps its entry and its folder, and uploads only what that lacks.

**Test.** `a_bucket_keeps_the_contract_while_a_fifth_of_its_requests_fail` and `a_bucket_keeps_the_contract_with_one_write_a_second_to_a_name`, in `crates/cli/tests/commands/store_contract.rs`; `a_killed_pushs_objects_are_not_uploaded_again`, in `crates/cli/tests/commands/store_faults.rs`.

**Cost.** A bucket that fails in mid-command is reported after 15 s, or two minutes during uploads, and not after one second. A push lists its own folder once more. A sealed push has a new key in each run, and so takes nothing over.
