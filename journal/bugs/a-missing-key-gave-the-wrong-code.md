# A missing key exited with 1, and a new seeder's `--repair` wanted its folder to exist

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** systemd restarted a server with a missing key for ever. A release's seeder with no copy exited with 1.

**Cause.** The first counted as any failed read, and the second made only the file.

**Fix.** A key or a ticket that is not there gives code 4, and `--repair` makes the folders.

**Test.** `a_missing_key_or_ticket_is_a_fault_of_credentials` in `crates/cli/tests/commands/secrets.rs`, and `a_seeder_with_no_copy_makes_the_folder_for_it` in
`crates/runtime/src/patch/tests/repairs.rs`.

**Cost.** None.

**Independent check.** The change was read, and its tests of the commands fail on the unmended program. Nothing more was found.
