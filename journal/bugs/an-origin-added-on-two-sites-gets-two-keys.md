# An origin that is added on two sites gets two keys

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One address was added to production's live release and to staging's. Both ended with 0, and the server there could run with only one of the keys.

**Cause.** `amend` looked only at the sites that hold the release which it amends.

**Fix.** It looks at every site in reach that a folder beside the key has noted. `--address-is-free` passes over one that is no longer in use.

**Test.** `an_address_gets_no_second_key_though_the_beta_lies_on_another_site`, which failed before.
