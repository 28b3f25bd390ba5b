# While `update` asked about a withdrawal, it ignored a stop and `--listen`

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With no origin in reach, a stop took up to 6 s. With `--listen 127.0.0.2:0`, the call came from another address.

**Cause.** The asking was given neither the controls nor the address.

**Fix.** It ends at a stop, and calls from the address that is given. It takes any port, since a lingering peer may have the one that is named.

**Test.** `the_asking_comes_from_the_address_given_and_ends_at_a_stop` in `crates/cli/tests/commands/update_last_look.rs`.

**Cost.** None.

**Independent check.** With no origin in reach, a stop during the asking ended the update in 0.1 s, with 9 and the old version. The address from which it calls
was not looked at.
